//! Recognizes the loop with which a script changes the elements of an array that have one key, such as a SKU.
//!
//! Invariant: if a script has a [`KeyedLoop`], a run in which the array has only the elements with that key, and those
//! only the members that the loop reads, makes the same changes as a run on the whole array.

use freshdex_core::Schema;
use freshdex_core::operation::SemanticsVersion;
use serde::{Deserialize, Serialize};

use crate::code::{BinaryOperator, Instruction, Method, ScriptCall};
use crate::syntax::{Assignment, Expression, Loop, Operator, Program, Selector, Statement, Suffix};

/// The number of members of the source that are tried as the array. Each costs one pass over the script.
pub(crate) const MAX_ARRAY_CANDIDATE_COUNT: usize = 32;

/// `for (element in ctx._source.MEMBER) { if (element.KEY == params.PARAMETER) { ... } }`
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KeyedLoop<'a> {
    pub member_name: &'a str,
    pub key_name: &'a str,
    /// The member of `params` that has the key, or with `is_literal` the key itself.
    pub key_text: &'a str,
    pub is_literal: bool,
    /// The members of an element that the loop can read. They include the key.
    #[serde(borrow)]
    pub read_names: Vec<&'a str>,
}

impl<'a> ScriptCall<'a> {
    pub fn find_keyed_loop(&self) -> Option<KeyedLoop<'a>> {
        match postcard::take_from_bytes(self.code) {
            Ok((Instruction::KeyedLoop(encoded), _)) => postcard::from_bytes(encoded).ok(),
            _ => None,
        }
    }

    /// Makes shards run the script on the whole array if `semantics` could lose its patch of a child.
    pub fn avoid_unsafe_keyed_loop(&mut self, schema: &Schema, semantics: SemanticsVersion) {
        if semantics < SemanticsVersion::V5
            && (self.find_keyed_loop())
                .is_some_and(|keyed_loop| schema.endangers_child_patches(keyed_loop.member_name))
            && let Ok((Instruction::KeyedLoop(_), remainder)) = postcard::take_from_bytes(self.code)
        {
            self.code = remainder;
        }
    }
}

/// If `program` has a keyed loop over the member `member_name`, returns the instruction that starts its code, and the paths of the elements' members
/// that it uses.
pub(crate) fn encode_keyed_loop(
    program: &Program<'_>,
    member_name: &str,
) -> Option<(Vec<u8>, Vec<String>)> {
    let mut analysis = Analysis {
        keyed_loop: KeyedLoop {
            member_name,
            ..KeyedLoop::default()
        },
        ..Analysis::default()
    };
    analysis.check_block(&program.statements)?;
    analysis.keyed_loop.read_names.first()?;
    let encoded = postcard::to_extend(&analysis.keyed_loop, Vec::new()).ok()?;
    let instruction = postcard::to_extend(&Instruction::KeyedLoop(&encoded), Vec::new()).ok()?;
    let names = analysis
        .keyed_loop
        .read_names
        .iter()
        .chain(&analysis.written_names);
    Some((
        instruction,
        names.map(|name| format!("{member_name}.{name}")).collect(),
    ))
}

fn find_key<'a>(suffix: &'a Suffix<'a>) -> Option<&'a str> {
    match &suffix.selector {
        Selector::Key(Expression::String(key)) => Some(key),
        _ => None,
    }
}

/// An expression as a variable and the suffixes that follow it.
type Path<'a> = (&'a str, &'a [Suffix<'a>]);

fn split_path<'a>(expression: &'a Expression<'a>) -> Option<Path<'a>> {
    match expression {
        Expression::Variable(name) => Some((name, &[])),
        Expression::Access(base, suffixes) if let Expression::Variable(name) = **base => {
            Some((name, suffixes))
        }
        _ => None,
    }
}

/// Splits `ctx._source.NAME` from the further suffixes.
fn split_member<'a>(path: Path<'a>) -> Option<Path<'a>> {
    match path {
        ("ctx", [source, member, remainder @ ..]) if find_key(source) == Some("_source") => {
            Some((find_key(member)?, remainder))
        }
        _ => None,
    }
}

fn is_variable(expression: &Expression<'_>, name: &str) -> bool {
    matches!(expression, Expression::Variable(other) if *other == name)
}

/// Each method returns `None` if its part of the script could observe another element, or change the key.
#[derive(Default)]
struct Analysis<'a> {
    keyed_loop: KeyedLoop<'a>,
    written_names: Vec<&'a str>,
    /// The variable that holds the array.
    array_name: Option<&'a str>,
    /// Within the loop: the variables that hold the element and its index.
    element_name: Option<&'a str>,
    index_name: Option<&'a str>,
}

impl<'a> Analysis<'a> {
    /// Returns the suffixes that follow the array.
    fn strip_array(&self, path: Path<'a>) -> Option<&'a [Suffix<'a>]> {
        match split_member(path) {
            Some((name, remainder)) => (name == self.keyed_loop.member_name).then_some(remainder),
            None => (Some(path.0) == self.array_name).then_some(path.1),
        }
    }

    fn is_array(&self, expression: &'a Expression<'a>) -> bool {
        matches!(
            split_path(expression).and_then(|path| self.strip_array(path)),
            Some([])
        )
    }

    /// Returns the suffixes that follow the element.
    fn strip_element(&self, path: Path<'a>) -> Option<&'a [Suffix<'a>]> {
        if Some(path.0) == self.element_name {
            return Some(path.1);
        }
        let (index, remainder) = self.strip_array(path)?.split_first()?;
        let index = match &index.selector {
            Selector::Key(index) => index,
            Selector::Call(Method::Get, arguments) => arguments.first()?,
            _ => return None,
        };
        is_variable(index, self.index_name?).then_some(remainder)
    }

    fn is_tracked(&self, name: &str) -> bool {
        [
            Some("ctx"),
            Some("params"),
            self.array_name,
            self.element_name,
            self.index_name,
        ]
        .contains(&Some(name))
    }

    fn check_block(&mut self, statements: &'a [Statement<'a>]) -> Option<()> {
        statements
            .iter()
            .try_for_each(|statement| self.check_statement(statement))
    }

    fn check_statement(&mut self, statement: &'a Statement<'a>) -> Option<()> {
        match statement {
            Statement::Expression(expression) | Statement::Return(Some(expression)) => {
                self.check_expression(expression)
            }
            Statement::Declaration(_, variables) => {
                variables.iter().try_for_each(|(name, value)| match value {
                    _ if self.is_tracked(name) => None,
                    Some(value) if self.is_array(value) => {
                        self.array_name.replace(name).is_none().then_some(())
                    }
                    _ => value
                        .iter()
                        .try_for_each(|value| self.check_expression(value)),
                })
            }
            Statement::If(branches, alternative) => {
                for (condition, block) in branches {
                    self.check_expression(condition)?;
                    self.check_block(block)?;
                }
                self.check_block(alternative)
            }
            Statement::ForEach((name, _), array, body) if self.is_array(array) => {
                self.check_loop_body(Some(name), None, body)
            }
            Statement::Loop(header) => self.check_indexed_loop(header),
            Statement::ForEach(..) => None,
            Statement::Return(None) | Statement::Break | Statement::Continue => Some(()),
        }
    }

    /// `for (int i = 0; i < ARRAY.size(); i++)`
    fn check_indexed_loop(&mut self, header: &'a Loop<'a>) -> Option<()> {
        let Loop {
            initializer: Some(Statement::Declaration(_, variables)),
            condition: Some(Expression::Binary(index, comparisons)),
            increment: Some(Statement::Expression(Expression::Assignment(increment))),
            body,
            starts_with_body: false,
        } = header
        else {
            return None;
        };
        let (
            [(name, Some(Expression::Constant(Instruction::Int(0))))],
            [(Operator::Strict(BinaryOperator::Less), size)],
        ) = (&variables[..], &comparisons[..])
        else {
            return None;
        };
        let [size] = self.strip_array(split_path(size)?)? else {
            return None;
        };
        let is_whole_array = (size.is_field("length")
            || matches!(size.selector, Selector::Call(Method::Size, _)))
            && is_variable(index, name)
            && is_variable(&increment.target, name)
            && increment.operator == Some(BinaryOperator::Add)
            && matches!(increment.value, Expression::Constant(Instruction::Int(1)));
        is_whole_array.then(|| self.check_loop_body(None, Some(name), body))?
    }

    fn check_loop_body(
        &mut self,
        element_name: Option<&'a str>,
        index_name: Option<&'a str>,
        mut body: &'a [Statement<'a>],
    ) -> Option<()> {
        if !self.keyed_loop.read_names.is_empty() {
            return None;
        }
        (self.element_name, self.index_name) = (element_name, index_name);
        if let [Statement::Declaration(_, variables), remainder @ ..] = body
            && let [(name, Some(value))] = &variables[..]
            && element_name.is_none()
            && self.strip_element(split_path(value)?)?.is_empty()
        {
            self.element_name = Some(name);
            body = remainder;
        }
        let [statement @ Statement::If(branches, alternative)] = body else {
            return None;
        };
        let ([(condition, _)], []) = (&branches[..], &alternative[..]) else {
            return None;
        };
        self.read_key_comparison(condition)?;
        self.check_statement(statement)?;
        (self.element_name, self.index_name) = (None, None);
        Some(())
    }

    /// Finds the comparison of the key in the first conjunct of `condition`.
    fn read_key_comparison(&mut self, condition: &'a Expression<'a>) -> Option<()> {
        let [left, right] = match condition {
            Expression::Binary(first, rest)
                if rest
                    .iter()
                    .all(|(operator, _)| matches!(operator, Operator::And)) =>
            {
                return self.read_key_comparison(first);
            }
            Expression::Binary(left, rest)
                if let [(Operator::Strict(BinaryOperator::Equal), right)] = &rest[..] =>
            {
                if let Expression::String(key) = right {
                    (self.keyed_loop.key_text, self.keyed_loop.is_literal) = (key, true);
                    return self.read_key_name(split_path(left)?);
                }
                [split_path(left)?, split_path(right)?]
            }
            _ => match split_path(condition)? {
                (
                    name,
                    [
                        prefix @ ..,
                        Suffix {
                            selector: Selector::Call(Method::Equals, arguments),
                            ..
                        },
                    ],
                ) => [(name, prefix), split_path(arguments.first()?)?],
                _ => return None,
            },
        };
        let ((("params", [parameter]), element) | (element, ("params", [parameter]))) =
            (left, right)
        else {
            return None;
        };
        self.keyed_loop.key_text = find_key(parameter)?;
        self.read_key_name(element)
    }

    fn read_key_name(&mut self, path: Path<'a>) -> Option<()> {
        let [key] = self.strip_element(path)? else {
            return None;
        };
        self.keyed_loop.key_name = find_key(key)?;
        self.keyed_loop.read_names.push(self.keyed_loop.key_name);
        Some(())
    }

    fn check_all(
        &mut self,
        expressions: impl IntoIterator<Item = &'a Expression<'a>>,
    ) -> Option<()> {
        expressions
            .into_iter()
            .try_for_each(|expression| self.check_expression(expression))
    }

    fn check_expression(&mut self, expression: &'a Expression<'a>) -> Option<()> {
        if let Some(path) = split_path(expression) {
            return self.check_path(path);
        }
        match expression {
            Expression::Constant(_) | Expression::String(_) | Expression::Variable(_) => Some(()),
            Expression::List(elements) | Expression::Call(_, elements) => self.check_all(elements),
            Expression::Map(entries) => {
                self.check_all(entries.iter().flat_map(|(key, value)| [key, value]))
            }
            Expression::Unary(Instruction::InstanceOf(_), operand) if self.is_array(operand) => {
                Some(())
            }
            Expression::Unary(_, operand) => self.check_expression(operand),
            Expression::Binary(first, rest) => match &rest[..] {
                [
                    (
                        Operator::Strict(BinaryOperator::Equal | BinaryOperator::NotEqual),
                        Expression::Constant(Instruction::Null),
                    ),
                ] if self.is_array(first) => Some(()),
                _ => self.check_all(
                    [&**first]
                        .into_iter()
                        .chain(rest.iter().map(|(_, operand)| operand)),
                ),
            },
            Expression::Conditional(operands) => self.check_all(&operands[..]),
            Expression::Access(base, suffixes) => self
                .check_expression(base)
                .and_then(|()| self.check_suffixes(suffixes)),
            Expression::Assignment(assignment) => self.check_assignment(assignment),
            Expression::Lambda(..) => None,
        }
    }

    fn check_assignment(&mut self, assignment: &'a Assignment<'a>) -> Option<()> {
        let path = split_path(&assignment.target)?;
        match self.strip_element(path) {
            _ if path.0 == "params" => return None,
            Some([name]) if assignment.operator.is_none() => {
                self.written_names.push(find_key(name)?)
            }
            _ => self.check_path(path)?,
        }
        self.check_expression(&assignment.value)
    }

    fn check_path(&mut self, path: Path<'a>) -> Option<()> {
        if let Some(suffixes) = self.strip_element(path) {
            let name = find_key(suffixes.first()?)?;
            if !self.keyed_loop.read_names.contains(&name) {
                self.keyed_loop.read_names.push(name);
            }
            return self.check_suffixes(suffixes);
        }
        let is_lookup =
            |suffix: &Suffix<'_>| matches!(suffix.selector, Selector::Call(Method::ContainsKey, _));
        let is_safe = match (path, split_member(path)) {
            (_, Some((name, _))) => name.split('.').next() != Some(self.keyed_loop.member_name),
            (("ctx", [source, lookup]), _) if find_key(source) == Some("_source") => {
                is_lookup(lookup)
                    && lookup
                        .find_literal_key()
                        .is_some_and(|key| !key.contains('.'))
            }
            (("ctx", [key, ..]), _) => find_key(key).is_some_and(|key| key != "_source"),
            (("params", [first, ..]), _) => {
                is_lookup(first) || matches!(first.selector, Selector::Key(_))
            }
            ((name, _), _) => !self.is_tracked(name),
        };
        is_safe.then(|| self.check_suffixes(path.1))?
    }

    fn check_suffixes(&mut self, suffixes: &'a [Suffix<'a>]) -> Option<()> {
        suffixes
            .iter()
            .try_for_each(|suffix| match &suffix.selector {
                Selector::Key(key) => self.check_expression(key),
                Selector::Call(_, arguments) | Selector::Invoke(_, arguments) => {
                    self.check_all(arguments)
                }
            })
    }
}
