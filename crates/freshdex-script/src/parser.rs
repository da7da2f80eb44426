//! Parses the text of a script. Alternatives differ within their first tokens, so parsing takes linear time.

use std::cell::Cell;

use freshdex_core::operation::ScriptError;

use crate::code::{BinaryOperator, Class, Instruction, Method, Type};
use crate::syntax::{
    Assignment, Expression, Function, Loop, Operator, Program, Selector, Statement, Suffix,
    Variable,
};
use crate::value::create_argument_error;

/// OpenSearch's `script.max_size_in_bytes`.
const MAX_SCRIPT_BYTES: usize = 65_535;
/// Bounds every recursion over a script.
const MAX_NESTING_DEPTH: u32 = 32;

const RESERVED_WORDS: [&str; 17] = [
    "if",
    "else",
    "return",
    "new",
    "true",
    "false",
    "null",
    "for",
    "while",
    "do",
    "break",
    "continue",
    "try",
    "catch",
    "throw",
    "this",
    "instanceof",
];

/// A declaration or a cast treats these like `def`.
const UNCHECKED_TYPES: [&str; 11] = [
    "Object",
    "Number",
    "Boolean",
    "Collection",
    "Set",
    "Map.Entry",
    "Stream",
    "Optional",
    "ZonedDateTime",
    "Instant",
    "Iterable",
];

pub fn parse_script(text: &str) -> Result<Program<'_>, ScriptError> {
    if text.len() > MAX_SCRIPT_BYTES {
        return Err(create_argument_error(format!(
            "script of {} bytes exceeds the limit of {MAX_SCRIPT_BYTES} bytes",
            text.len()
        )));
    }
    let nesting = Nesting::default();
    painless::script(text, &nesting).map_err(|error| {
        let offset = error.location.offset;
        let word_start = text[..offset].trim_end_matches(char::is_alphanumeric).len();
        create_argument_error(match &text[word_start..] {
            _ if nesting.is_exceeded.get() => {
                format!("script exceeds the limit of {MAX_NESTING_DEPTH} levels of nesting")
            }
            "" => "unexpected end of script".to_owned(),
            found => format!("invalid or unsupported syntax at offset {word_start}: [{found:.40}]"),
        })
    })
}

#[derive(Default)]
struct Nesting {
    depth: Cell<u32>,
    is_exceeded: Cell<bool>,
}

impl Nesting {
    fn enter_level(&self) -> Result<(), &'static str> {
        if self.depth.get() == MAX_NESTING_DEPTH {
            self.is_exceeded.set(true);
            return Err("less nesting");
        }
        self.depth.update(|depth| depth + 1);
        Ok(())
    }
}

fn parse_number(text: &str) -> Option<Instruction<'static>> {
    let digits = text.trim_end_matches(char::is_alphabetic);
    let is_integer = !digits.contains(['.', 'e', 'E']);
    let radix = if digits.trim_start_matches('-').starts_with('0') {
        8
    } else {
        10
    };
    match &text[digits.len()..] {
        "" if is_integer => i32::from_str_radix(digits, radix)
            .ok()
            .map(Instruction::Int),
        "l" | "L" => i64::from_str_radix(digits, radix)
            .ok()
            .map(Instruction::Long),
        "f" | "F" => digits.parse().ok().map(Instruction::Float),
        _ => digits.parse().ok().map(Instruction::Double),
    }
}

/// Returns a list if no entry has a value, and a map if all have.
fn create_collection<'a>(
    entries: Vec<(Expression<'a>, Option<Expression<'a>>)>,
) -> Option<Expression<'a>> {
    if entries.iter().all(|(_, value)| value.is_none()) {
        let elements = entries.into_iter().map(|(element, _)| element);
        return Some(Expression::List(elements.collect()));
    }
    let pairs = entries.into_iter().map(|(key, value)| Some((key, value?)));
    pairs.collect::<Option<_>>().map(Expression::Map)
}

fn create_call<'a>(name: &'a str, arguments: Vec<Expression<'a>>) -> Selector<'a> {
    match name.parse::<Method>() {
        Ok(method) if method.get_argument_count() == arguments.len() => {
            Selector::Call(method, arguments)
        }
        _ => Selector::Invoke(name, arguments),
    }
}

peg::parser! {
    // Every rule consumes the white space and the comments that follow it.
    grammar painless(nesting: &Nesting) for str {
        pub rule script() -> Program<'input> = _ &[_] functions:repeated(<function()>) statements:repeated(<statement()>) {
            Program { functions, statements }
        }

        rule _ = ([' ' | '\t' | '\r' | '\n'] / "//" [^ '\r' | '\n']* / "/*" (!"*/" [_])* "*/")*

        rule nested<T>(inner: rule<T>) -> T = ({? nesting.enter_level() }) value:inner()? {?
            nesting.depth.update(|depth| depth - 1);
            value.ok_or("an expression")
        }

        rule repeated<T>(element: rule<T>) -> Vec<T> = element()*

        rule word_character() = ['a'..='z' | 'A'..='Z' | '0'..='9' | '_']

        rule word() -> &'input str = !['0'..='9'] word:$(word_character()+) { word }

        rule keyword(expected: &'static str) = (word:word() {? (word == expected).then_some(()).ok_or(expected) }) _

        rule token<T: std::str::FromStr>(text: rule<&'input str>) -> T
            = value:(text:text() {? text.parse().or(Err("another token")) }) _ { value }

        rule type_name() -> Type
            = declared:(name:$(word() ".Entry"?) {?
                let unchecked_type = UNCHECKED_TYPES.contains(&name).then_some(Type::Def);
                name.parse().ok().or(unchecked_type).or_else(|| Type::find_boxed_type(name)).ok_or("a type")
            }) _ array:("[" _ "]" _)? { array.map_or(declared, |()| Type::Def) }

        rule variable() -> &'input str = name:(name:word() {?
            let is_reserved = RESERVED_WORDS.contains(&name) || name.parse::<Type>().is_ok();
            if is_reserved { Err("a variable") } else { Ok(name) }
        }) _ { name }

        rule typed_variable() -> Variable<'input> = declared:type_name() name:variable() { (name, declared) }

        rule parameter() -> Variable<'input> = typed_variable() / name:variable() { (name, Type::Def) }

        rule function() -> Function<'input>
            = return_type:(keyword("void") { None } / declared:type_name() { Some(declared) }) name:variable()
              "(" _ parameters:(typed_variable() ** ("," _)) ")" _ &"{" body:block() {
                Function { name, return_type, parameters, body }
            }

        rule statement_end() = ";" _ / &"}" / ![_]

        rule loop_body() -> Vec<Statement<'input>>
            = ";" _ { Vec::new() } / block() / &keyword("if") inner:nested(<statement()>) { vec![inner] }

        rule for_each_header() -> Variable<'input>
            = variable:typed_variable() ":" _ { variable } / name:variable() keyword("in") { (name, Type::Def) }

        rule loop_statement() -> Statement<'input>
            = keyword("for") "(" _ variable:for_each_header() list:expression() ")" _ body:loop_body() {
                Statement::ForEach(variable, list, body)
            }
            / keyword("for") "(" _ initializer:plain_statement()? ";" _ condition:expression()? ";" _ increment:expression()? ")" _
              body:loop_body() {
                let increment = increment.map(Statement::Expression);
                Statement::Loop(Box::new(Loop { initializer, condition, increment, body, starts_with_body: false }))
            }
            / keyword("while") "(" _ condition:expression() ")" _ body:loop_body() {
                Statement::Loop(Box::new(Loop { condition: Some(condition), body, ..Loop::default() }))
            }
            / keyword("do") &"{" body:block() keyword("while") "(" _ condition:expression() ")" _ statement_end() {
                Statement::Loop(Box::new(Loop { condition: Some(condition), body, starts_with_body: true, ..Loop::default() }))
            }

        rule statement() -> Statement<'input>
            = branches:(branch() ++ keyword("else")) otherwise:(keyword("else") block:block() { block })? {
                Statement::If(branches, otherwise.unwrap_or_default())
            }
            / loop_statement()
            / statement:simple_statement() statement_end() { statement }

        rule branch() -> (Expression<'input>, Vec<Statement<'input>>)
            = keyword("if") "(" _ condition:expression() ")" _ block:(block() / inner_if()) { (condition, block) }

        rule inner_if() -> Vec<Statement<'input>> = &keyword("if") inner:nested(<statement()>) !keyword("else") { vec![inner] }

        rule block() -> Vec<Statement<'input>> = nested(<
            "{" _ statements:repeated(<statement()>) "}" _ { statements }
            / statement:loop_statement() { vec![statement] }
            / statement:simple_statement() statement_end() { vec![statement] }
        >)

        rule simple_statement() -> Statement<'input>
            = keyword("return") value:expression()? { Statement::Return(value) }
            / keyword("break") { Statement::Break }
            / keyword("continue") { Statement::Continue }
            / plain_statement()

        rule declarator() -> (&'input str, Option<Expression<'input>>)
            = name:variable() value:("=" _ value:expression() { value })? { (name, value) }

        rule plain_statement() -> Statement<'input>
            = declared:type_name() variables:(declarator() ++ ("," _)) { Statement::Declaration(declared, variables) }
            / expression:expression() { Statement::Expression(expression) }

        rule expression() -> Expression<'input> = nested(<assignment()>)

        rule assignment() -> Expression<'input>
            = target:conditional() tail:(operator:$(['+' | '-' | '*' | '/' | '%']?) "=" _ value:expression() { (operator, value) })? {
                let Some((operator, value)) = tail else { return target };
                let operator = operator.parse().ok();
                Expression::Assignment(Box::new(Assignment { target, operator, value, returns_old_value: false }))
            }

        rule conditional() -> Expression<'input>
            = condition:disjunction() tail:(
                "?:" _ otherwise:expression() { (None, otherwise) }
                / "?" _ then:expression() ":" _ otherwise:expression() { (Some(then), otherwise) }
            )? {
                match tail {
                    None => condition,
                    Some((None, otherwise)) => Expression::Binary(Box::new(condition), vec![(Operator::Elvis, otherwise)]),
                    Some((Some(then), otherwise)) => Expression::Conditional(Box::new([condition, then, otherwise])),
                }
            }

        rule chain(operand: rule<Expression<'input>>, operator: rule<Operator>) -> Expression<'input>
            = first:operand() rest:(operator:operator() right:operand() { (operator, right) })* {
                if rest.is_empty() { first } else { Expression::Binary(Box::new(first), rest) }
            }

        rule strict(symbol: rule<()>) -> Operator = operator:token(<$(symbol())>) { Operator::Strict(operator) }

        rule disjunction() -> Expression<'input> = chain(<conjunction()>, <"||" _ { Operator::Or }>)
        rule conjunction() -> Expression<'input> = chain(<equality()>, <"&&" _ { Operator::And }>)
        rule equality() -> Expression<'input> = chain(<type_test()>, <strict(<"==" / "!=">)>)
        rule type_test() -> Expression<'input> = value:comparison() class:(keyword("instanceof") class:class() { class })? {
            match class {
                Some(class) => Expression::Unary(Instruction::InstanceOf(class), Box::new(value)),
                None => value,
            }
        }
        rule class() -> Class = token(<word()>)
        rule comparison() -> Expression<'input> = chain(<sum()>, <strict(<"<=" / ">=" / "<" / ">">)>)
        rule sum() -> Expression<'input> = chain(<product()>, <strict(<"+" / "-">)>)
        rule product() -> Expression<'input> = chain(<unary()>, <strict(<"*" / "/" / "%">)>)

        rule increment() -> BinaryOperator = "++" _ { BinaryOperator::Add } / "--" _ { BinaryOperator::Subtract }

        rule prefix() -> Instruction<'static>
            = "!" _ { Instruction::Not }
            / "-" !['-' | '0'..='9'] _ { Instruction::Negate }
            / "(" _ target:type_name() ")" _ { Instruction::Cast(target) }

        rule unary() -> Expression<'input>
            = operator:increment() target:nested(<unary()>) { Expression::from_increment(target, operator, false) }
            / prefix:prefix() operand:nested(<unary()>) { Expression::Unary(prefix, Box::new(operand)) }
            // `(Long)[...]` would be parsed again as an element of a variable, which doubles the time at each level.
            / !prefix() base:primary() suffixes:suffix()* operator:increment()? {
                let value = if suffixes.is_empty() { base } else { Expression::Access(Box::new(base), suffixes) };
                match operator {
                    Some(operator) => Expression::from_increment(value, operator, true),
                    None => value,
                }
            }

        rule suffix() -> Suffix<'input>
            = question:"?"? "." _ selector:selector() { Suffix { is_null_safe: question.is_some(), has_dot: true, selector } }
            / "[" _ key:expression() "]" _ { Suffix { is_null_safe: false, has_dot: false, selector: Selector::Key(key) } }

        rule lambda() -> Expression<'input>
            = parameters:("(" _ all:(parameter() ** ("," _)) ")" _ { all } / name:variable() { vec![(name, Type::Def)] }) "->" _
              body:(&"{" body:block() { body } / value:expression() { vec![Statement::Return(Some(value))] }) {
                Expression::Lambda(parameters, body)
            }

        rule arguments() -> Vec<Expression<'input>> = "(" _ arguments:((lambda() / expression()) ** ("," _)) ")" _ { arguments }

        rule selector() -> Selector<'input>
            = name:word() _ arguments:arguments() { create_call(name, arguments) }
            / name:word() !(_ "(") _ { Selector::Key(Expression::String(name.to_owned())) }

        rule primary() -> Expression<'input>
            = "(" _ inner:expression() ")" _ { inner }
            / constant:constant() { Expression::Constant(constant) }
            / text:(string('\'') / string('"')) _ { Expression::String(text) }
            / "[" _ ":" _ "]" _ { Expression::Map(Vec::new()) }
            / "[" _ entries:(entry() ** ("," _)) "]" _ {? create_collection(entries).ok_or("a list or a map") }
            / keyword("new") keyword("ArrayList") "(" _ ")" _ { Expression::List(Vec::new()) }
            / keyword("new") keyword("HashMap") "(" _ ")" _ { Expression::Map(Vec::new()) }
            / keyword("new") name:$("ArrayList" / "HashMap") _ arguments:arguments() { Expression::Call(name, arguments) }
            / name:$("String") _ &"." { Expression::Variable(name) }
            / name:variable() arguments:arguments()? {
                arguments.map_or(Expression::Variable(name), |arguments| Expression::Call(name, arguments))
            }

        rule entry() -> (Expression<'input>, Option<Expression<'input>>)
            = key:expression() value:(":" _ value:expression() { value })? { (key, value) }

        rule digits() = ['0'..='9']+

        rule number() -> Instruction<'static>
            = text:$("-"? digits() ("." digits())? (['e' | 'E'] ['+' | '-']? digits())? ['l' | 'L' | 'f' | 'F' | 'd' | 'D']?) {?
                parse_number(text).ok_or("a number within the range of its type")
            }

        rule constant() -> Instruction<'static>
            = number:number() _ { number }
            / keyword("true") { Instruction::Boolean(true) }
            / keyword("false") { Instruction::Boolean(false) }
            / keyword("null") { Instruction::Null }

        rule string(quote: char) -> String
            = [first if first == quote]
              characters:("\\" character:[next if next == quote || next == '\\'] { character } / [next if next != quote && next != '\\'])*
              [last if last == quote] { characters.into_iter().collect() }
    }
}
