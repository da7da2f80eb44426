//! The Painless subset of updates and searches. `docs/scripts.md` describes the language.
//!
//! A gateway compiles a script's text into the code of a stack machine. An update logs the code with its parameters as a
//! [`ScriptCall`], and every replica runs it in an [`Interpreter`]. A search sends it to the shards, which run it in a
//! [`ScriptRunner`].
//!
//! Invariant: the result of an update, and the work that it counts, depend only on the call, the row, the schema and the
//! operation's semantics version. A change to either needs a new semantics version.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod arithmetic;
mod builtin;
mod code;
mod compiler;
mod control;
mod effect;
mod hash_order;
mod heap;
mod interpreter;
mod keyed_loop;
mod library;
mod methods;
mod parser;
mod paths;
mod prediction;
mod search;
mod static_types;
mod syntax;
mod upgrade_hazards;
mod value;
mod version_3;
mod version_5_guard;
mod views;

pub use code::ScriptCall;
pub use compiler::{Script, ScriptKind};
pub use effect::Effect;
pub use interpreter::{Interpreter, RowMetadata};
pub use keyed_loop::KeyedLoop;
pub use search::{RowSource, ScriptOutput, ScriptRunner, ScriptValue, convert_script_error};
pub use upgrade_hazards::UpgradeHazards;
