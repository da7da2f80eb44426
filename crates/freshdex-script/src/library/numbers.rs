//! Conversions of numbers, `Math`, and the score functions.

use freshdex_core::mapping::parse_duration;
use freshdex_core::operation::ScriptErrorKind;

use super::create_receiver_error;
use super::dates::{expect_date, parse_date_text};
use crate::builtin::{Builtin, MAX_OPERAND_COUNT};
use crate::code::Type;
use crate::interpreter::Run;
use crate::value::{ScriptResult, Value, create_argument_error, create_error};

pub type NumericFunction = fn(&[f64; MAX_OPERAND_COUNT]) -> f64;

/// Returns the distance of a decay function's value in units of its scale.
fn compute_decay_ratio(&[origin, scale, offset, _, value]: &[f64; MAX_OPERAND_COUNT]) -> f64 {
    ((value - origin).abs() - offset).max(0.0) / scale
}

/// Returns the implementation of a function of doubles. If `is_logged`, it computes the same bits on every platform.
/// Otherwise it may use the platform's library, which is faster.
pub fn find_numeric_function(builtin: Builtin, is_logged: bool) -> Option<NumericFunction> {
    use Builtin::*;
    Some(match builtin {
        Pow if !is_logged => |x| x[0].powf(x[1]),
        Exp if !is_logged => |x| x[0].exp(),
        Log if !is_logged => |x| x[0].ln(),
        Sqrt => |x| x[0].sqrt(),
        Cbrt => |x| libm::cbrt(x[0]),
        Pow => |x| libm::pow(x[0], x[1]),
        Exp => |x| libm::exp(x[0]),
        Log => |x| libm::log(x[0]),
        Log10 => |x| libm::log10(x[0]),
        Log1p => |x| libm::log1p(x[0]),
        Sin => |x| libm::sin(x[0]),
        Cos => |x| libm::cos(x[0]),
        Tan => |x| libm::tan(x[0]),
        Tanh => |x| libm::tanh(x[0]),
        Asin => |x| libm::asin(x[0]),
        Acos => |x| libm::acos(x[0]),
        Atan => |x| libm::atan(x[0]),
        Atan2 => |x| libm::atan2(x[0], x[1]),
        Signum => |x| if x[0] == 0.0 { x[0] } else { x[0].signum() },
        Rint => |x| x[0].round_ties_even(),
        ToRadians => |x| x[0] * (std::f64::consts::PI / 180.0),
        Saturation => |x| x[0] / (x[1] + x[0]),
        Sigmoid => |&[value, pivot, exponent, ..]| {
            let power = value.powf(exponent);
            power / (pivot.powf(exponent) + power)
        },
        NumericLinear | DateLinear => |x| (1.0 - (1.0 - x[3]) * compute_decay_ratio(x)).max(0.0),
        NumericExp | DateExp => |x| x[3].powf(compute_decay_ratio(x)),
        NumericGauss | DateGauss => |x| x[3].powf(compute_decay_ratio(x).powi(2)),
        _ => return None,
    })
}

pub fn is_date_decay(builtin: Builtin) -> bool {
    matches!(
        builtin,
        Builtin::DateLinear | Builtin::DateExp | Builtin::DateGauss
    )
}

/// Converts the argument at `index` of a [`NumericFunction`].
pub fn convert_argument(builtin: Builtin, index: usize, value: Value<'_>) -> ScriptResult<f64> {
    match index {
        _ if !is_date_decay(builtin) => value.expect_double(),
        0 => parse_date_text(value).map(|millis| millis as f64),
        1 | 2 => parse_duration(["scale", "offset"][index - 1], value.expect_string()?)
            .map(|duration| duration.as_millis() as f64)
            .map_err(|error| create_argument_error(error.message)),
        3 => value.expect_double(),
        _ => expect_date(value).map(|millis| millis as f64),
    }
}

/// Returns the type to which a method such as `longValue` casts its receiver.
pub fn find_cast_type(builtin: Builtin) -> Option<Type> {
    Some(match builtin {
        Builtin::IntValue => Type::Int,
        Builtin::LongValue => Type::Long,
        Builtin::FloatValue => Type::Float,
        Builtin::DoubleValue => Type::Double,
        _ => return None,
    })
}

pub fn parse_number(builtin: Builtin, text: &str) -> ScriptResult<Value<'static>> {
    let number = match builtin {
        Builtin::ParseInt => text.parse().ok().map(Value::Int),
        Builtin::ParseLong => text.parse().ok().map(Value::Long),
        Builtin::ParseFloat => text.trim().parse().ok().map(Value::Float),
        _ => text.trim().parse().ok().map(Value::Double),
    };
    number.ok_or_else(|| {
        create_error(
            ScriptErrorKind::NumberFormatException,
            format!("[{}] cannot parse [{text:.100}]", builtin.get_name()),
        )
    })
}

impl<'a> Run<'_, 'a> {
    pub(super) fn invoke_number_method(
        &mut self,
        builtin: Builtin,
        operands: &[Value<'a>],
    ) -> ScriptResult<Value<'a>> {
        use Builtin::*;
        if let Some(function) = find_numeric_function(builtin, self.row_reader.is_none()) {
            let mut arguments = [0.0; MAX_OPERAND_COUNT];
            for (index, &operand) in operands.iter().enumerate() {
                arguments[index] = convert_argument(builtin, index, operand)?;
            }
            // Unlike C, Java has no result for a base of magnitude 1 with an exponent that is not finite.
            let [base, exponent, ..] = arguments;
            if builtin == Pow
                && base.abs() == 1.0
                && !exponent.is_finite()
                && self.heap.has_version_5()
            {
                return Ok(Value::Double(f64::NAN));
            }
            return Ok(Value::Double(function(&arguments)));
        }
        match (builtin, operands) {
            (ParseInt | ParseLong | ParseFloat | ParseDouble, &[text]) => {
                parse_number(builtin, self.heap.read_string(text)?)
            }
            (Compare, &[left, right]) => self.compare_values(left, right).map(Value::Int),
            (IsNan, &[number]) => Ok(Value::Boolean(number.expect_double()?.is_nan())),
            (_, &[number]) if let Some(target) = find_cast_type(builtin) => number.cast_to(target),
            _ => Err(create_receiver_error(operands[0], builtin)),
        }
    }
}
