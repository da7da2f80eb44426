//! The syntax tree. Chains of operators, suffixes and `else if` are lists, so only nesting adds depth.

use crate::code::{BinaryOperator, Instruction, Method, Type};

pub enum Statement<'a> {
    Expression(Expression<'a>),
    Declaration(Type, &'a str, Option<Expression<'a>>),
    /// The conditions with their blocks, and the final `else` block.
    If(Vec<(Expression<'a>, Vec<Self>)>, Vec<Self>),
    Return(Option<Expression<'a>>),
}

pub enum Expression<'a> {
    /// The instruction that pushes a literal other than a string.
    Constant(Instruction<'static>),
    String(String),
    Variable(&'a str),
    List(Vec<Self>),
    Map(Vec<(Self, Self)>),
    /// A unary operator or a cast.
    Unary(Instruction<'static>, Box<Self>),
    Binary(Box<Self>, Vec<(Operator, Self)>),
    Conditional(Box<[Self; 3]>),
    Access(Box<Self>, Vec<Suffix<'a>>),
    Assignment(Box<Assignment<'a>>),
}

#[derive(Clone, Copy)]
pub enum Operator {
    Strict(BinaryOperator),
    And,
    Or,
    /// `?:`
    Elvis,
}

pub struct Suffix<'a> {
    /// `?.`
    pub is_null_safe: bool,
    /// Whether the selector follows a dot, and is not in brackets.
    pub has_dot: bool,
    pub selector: Selector<'a>,
}

pub enum Selector<'a> {
    /// `.name` or `[key]`.
    Key(Expression<'a>),
    Call(Method, Vec<Expression<'a>>),
}

pub struct Assignment<'a> {
    pub target: Expression<'a>,
    /// The operator of a compound assignment.
    pub operator: Option<BinaryOperator>,
    pub value: Expression<'a>,
    /// A postfix `++` or `--`.
    pub returns_old_value: bool,
}

impl<'a> Expression<'a> {
    pub fn from_increment(target: Self, operator: BinaryOperator, is_postfix: bool) -> Self {
        Self::Assignment(Box::new(Assignment {
            target,
            operator: Some(operator),
            value: Self::Constant(Instruction::Int(1)),
            returns_old_value: is_postfix,
        }))
    }
}

impl Suffix<'_> {
    /// Returns whether this is `.name`.
    pub fn is_field(&self, name: &str) -> bool {
        self.has_dot
            && matches!(&self.selector, Selector::Key(Expression::String(key)) if key == name)
    }

    /// Returns the key that this suffix addresses in a map, if that is one literal.
    pub fn find_literal_key(&self) -> Option<&str> {
        let key = match &self.selector {
            Selector::Key(key) => key,
            Selector::Call(_, arguments) => arguments.first()?,
        };
        match key {
            Expression::String(key) => Some(key),
            _ => None,
        }
    }
}
