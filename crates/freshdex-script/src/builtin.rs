//! The methods and functions of semantics version 4. Each variant's index is part of the format in `docs/formats/script.md`.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use strum::EnumMessage;

use crate::code::{Instruction, Type};

pub const MAX_OPERAND_COUNT: usize = 5;

macro_rules! define_builtins {
    ($($variant:ident $counts:expr => $($name:literal)+,)*) => {
        /// The name of a method with a receiver starts with a dot.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::EnumString, EnumMessage)]
        pub enum Builtin {
            $($(#[strum(serialize = $name)])+ $variant,)*
        }

        impl Builtin {
            /// The receiver counts as an operand.
            pub fn get_operand_counts(self) -> RangeInclusive<usize> {
                match self {
                    $(Self::$variant => $counts,)*
                }
            }
        }
    };
}

// The variants of one module of `library` are adjacent.
define_builtins! {
    RemoveIf 2..=2 => ".removeIf",
    RemoveAll 2..=2 => ".removeAll",
    RetainAll 2..=2 => ".retainAll",
    SetElement 3..=3 => ".set",
    Insert 3..=3 => ".add",
    Sort 1..=2 => ".sort" "Collections.sort",
    Reverse 1..=1 => "Collections.reverse",
    ReplaceAll 2..=2 => ".replaceAll",
    SetValue 2..=2 => ".setValue",
    ComputeIfAbsent 3..=3 => ".computeIfAbsent",
    ComputeIfPresent 3..=3 => ".computeIfPresent",
    Compute 3..=3 => ".compute",
    Merge 4..=4 => ".merge",
    HasNext 3..=3 => "for",
    ContainsAll 2..=2 => ".containsAll",
    SubList 3..=3 => ".subList",
    ForEach 2..=2 => ".forEach" ".each" ".ifPresent",
    CopyList 1..=1 => "ArrayList",
    CopyMap 1..=1 => "HashMap",
    KeySet 1..=1 => ".keySet",
    Values 1..=1 => ".values",
    EntrySet 1..=1 => ".entrySet",
    ContainsValue 2..=2 => ".containsValue",
    GetKey 1..=1 => ".getKey",
    GetValue 1..=1 => ".getValue",

    Stream 1..=1 => ".stream" ".boxed",
    Filter 2..=2 => ".filter" ".findAll",
    Map 2..=2 => ".map",
    MapToInt 2..=2 => ".mapToInt",
    MapToLong 2..=2 => ".mapToLong",
    MapToDouble 2..=2 => ".mapToDouble",
    FlatMap 2..=2 => ".flatMap",
    Distinct 1..=1 => ".distinct",
    Sorted 1..=2 => ".sorted",
    Limit 2..=2 => ".limit",
    Skip 2..=2 => ".skip",
    AnyMatch 2..=2 => ".anyMatch" ".any",
    AllMatch 2..=2 => ".allMatch" ".every",
    NoneMatch 2..=2 => ".noneMatch",
    Find 2..=2 => ".find",
    FindFirst 1..=1 => ".findFirst" ".findAny",
    Count 1..=1 => ".count",
    Sum 1..=1 => ".sum",
    Average 1..=1 => ".average",
    Min 1..=2 => ".min",
    Max 1..=2 => ".max",
    MinElement 1..=2 => "Collections.min",
    MaxElement 1..=2 => "Collections.max",
    Collect 2..=2 => ".collect",
    ListCollector 0..=0 => "Collectors.toList",
    IsPresent 1..=1 => ".isPresent",
    OrElse 2..=2 => ".orElse",
    Unwrap 1..=1 => ".get" ".getAsInt" ".getAsLong" ".getAsDouble",

    Substring 2..=3 => ".substring",
    ToLowerCase 1..=1 => ".toLowerCase",
    ToUpperCase 1..=1 => ".toUpperCase",
    Trim 1..=1 => ".trim",
    Replace 3..=3 => ".replace",
    EqualsIgnoreCase 2..=2 => ".equalsIgnoreCase",
    SplitOnToken 2..=2 => ".splitOnToken",
    HashCode 1..=1 => ".hashCode",
    Join 2..=2 => ".join",
    JoinStrings 2..=2 => "String.join",
    Format 1..=1 => "String.valueOf" "Integer.toString" "Long.toString" "Double.toString",

    ParseInt 1..=1 => "Integer.parseInt",
    ParseLong 1..=1 => "Long.parseLong",
    ParseFloat 1..=1 => "Float.parseFloat",
    ParseDouble 1..=1 => "Double.parseDouble",
    IntValue 1..=1 => ".intValue",
    LongValue 1..=1 => ".longValue",
    FloatValue 1..=1 => ".floatValue",
    DoubleValue 1..=1 => ".doubleValue",
    Compare 2..=2 => "Integer.compare" "Long.compare" "Float.compare" "Double.compare",
    IsNan 1..=1 => "Double.isNaN",
    Sqrt 1..=1 => "Math.sqrt",
    Cbrt 1..=1 => "Math.cbrt",
    Pow 2..=2 => "Math.pow",
    Exp 1..=1 => "Math.exp",
    Log 1..=1 => "Math.log",
    Log10 1..=1 => "Math.log10",
    Log1p 1..=1 => "Math.log1p",
    Sin 1..=1 => "Math.sin",
    Cos 1..=1 => "Math.cos",
    Tan 1..=1 => "Math.tan",
    Tanh 1..=1 => "Math.tanh",
    Asin 1..=1 => "Math.asin",
    Acos 1..=1 => "Math.acos",
    Atan 1..=1 => "Math.atan",
    Atan2 2..=2 => "Math.atan2",
    Signum 1..=1 => "Math.signum",
    Rint 1..=1 => "Math.rint",
    ToRadians 1..=1 => "Math.toRadians",
    // This variant and all later ones are never logged.
    Saturation 2..=2 => "saturation",
    Sigmoid 3..=3 => "sigmoid",
    NumericLinear 5..=5 => "decayNumericLinear",
    NumericExp 5..=5 => "decayNumericExp",
    NumericGauss 5..=5 => "decayNumericGauss",
    DateLinear 5..=5 => "decayDateLinear",
    DateExp 5..=5 => "decayDateExp",
    DateGauss 5..=5 => "decayDateGauss",

    CosineSimilarity 2..=2 => "cosineSimilarity",
    DotProduct 2..=2 => "dotProduct" "innerProduct",
    L2Squared 2..=2 => "l2Squared",
    GetLat 1..=1 => ".getLat",
    GetLon 1..=1 => ".getLon",
    ArcDistance 3..=3 => ".arcDistance",
    PlaneDistance 3..=3 => ".planeDistance",

    ParseDate 1..=1 => "ZonedDateTime.parse" "Instant.parse",
    OfEpochMilli 1..=1 => "Instant.ofEpochMilli",
    Between 3..=3 => ".between",
    ToInstant 1..=1 => ".toInstant",
    ToEpochMilli 1..=1 => ".toEpochMilli" ".getMillis",
    ToEpochSecond 1..=1 => ".toEpochSecond" ".getEpochSecond",
    GetYear 1..=1 => ".getYear",
    GetMonthValue 1..=1 => ".getMonthValue",
    GetDayOfYear 1..=1 => ".getDayOfYear",
    GetDayOfMonth 1..=1 => ".getDayOfMonth",
    GetHour 1..=1 => ".getHour",
    GetMinute 1..=1 => ".getMinute",
    GetSecond 1..=1 => ".getSecond",
    IsBefore 2..=2 => ".isBefore",
    IsAfter 2..=2 => ".isAfter",
    PlusDays 2..=2 => ".plusDays",
    MinusDays 2..=2 => ".minusDays",
}

impl Builtin {
    pub fn find_by_name(name: &str, has_receiver: bool) -> Option<Self> {
        let prefix = if has_receiver { "." } else { "" };
        [prefix, name].concat().parse().ok()
    }

    pub fn get_name(self) -> &'static str {
        self.get_serializations()[0].trim_start_matches('.')
    }

    /// Returns whether it can change a collection other than through a lambda.
    pub fn may_mutate(self) -> bool {
        self <= Self::Merge
    }

    /// Returns whether it yields another stream if its receiver is one.
    pub fn is_stream_step(self) -> bool {
        (Self::Stream..=Self::Skip).contains(&self)
    }

    pub fn needs_search(self) -> bool {
        self >= Self::Saturation
    }

    /// Returns the type of the result of a static method.
    pub fn get_static_type(self) -> Type {
        match self {
            Self::CopyList => Type::List,
            Self::CopyMap => Type::Map,
            Self::JoinStrings | Self::Format => Type::String,
            Self::ParseInt | Self::Compare => Type::Int,
            Self::ParseLong => Type::Long,
            Self::ParseFloat => Type::Float,
            Self::ParseDouble => Type::Double,
            _ if (Self::Sqrt..=Self::DateGauss).contains(&self) => Type::Double,
            _ if (Self::CosineSimilarity..=Self::L2Squared).contains(&self) => Type::Float,
            _ => Type::Def,
        }
    }
}

/// Returns the type of the parameters of the static method `name`, if that shares its [`Builtin`] with other types.
pub fn find_parameter_type(name: &str) -> Option<Type> {
    let (class, "toString" | "compare") = name.split_once('.')? else {
        return None;
    };
    Type::find_boxed_type(class).map(Type::get_unboxed_type)
}

/// Returns the instruction that pushes `class.name`.
pub fn find_constant(class: &str, name: &str) -> Option<Instruction<'static>> {
    use Instruction::{Double, Float, Int, Long};
    Some(match (class, name) {
        ("Math", "E") => Double(std::f64::consts::E),
        ("Math", "PI") => Double(std::f64::consts::PI),
        ("Integer", "MAX_VALUE") => Int(i32::MAX),
        ("Integer", "MIN_VALUE") => Int(i32::MIN),
        ("Long", "MAX_VALUE") => Long(i64::MAX),
        ("Long", "MIN_VALUE") => Long(i64::MIN),
        ("Float", "MAX_VALUE") => Float(f32::MAX),
        ("Float", "MIN_VALUE") => Float(f32::from_bits(1)),
        ("Double", "MAX_VALUE") => Double(f64::MAX),
        ("Double", "MIN_VALUE") => Double(f64::from_bits(1)),
        ("Double", "POSITIVE_INFINITY") => Double(f64::INFINITY),
        ("Double", "NEGATIVE_INFINITY") => Double(f64::NEG_INFINITY),
        ("Double", "NaN") => Double(f64::NAN),
        // A unit is its length in milliseconds.
        ("ChronoUnit", "MILLIS") => Long(1),
        ("ChronoUnit", "SECONDS") => Long(1000),
        ("ChronoUnit", "MINUTES") => Long(60_000),
        ("ChronoUnit", "HOURS") => Long(3_600_000),
        ("ChronoUnit", "DAYS") => Long(86_400_000),
        ("ChronoUnit", "WEEKS") => Long(604_800_000),
        _ => return None,
    })
}
