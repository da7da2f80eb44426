//! JSON without copies: a pull parser for the write path, a borrowed tree for everything else, and output helpers.
//!
//! Numbers keep their original text, so that `_source` returns what the client sent.

mod float;
mod reader;
mod surrogates;
mod tree;
mod writer;

pub use itoa::Integer;
pub use reader::{JsonError, JsonReader, MAX_NESTING_DEPTH, decode_text};
pub use surrogates::{mask_surrogates, unmask_surrogates};
pub use tree::{JsonMembers, JsonValue};
pub(crate) use tree::{check_unique_keys, create_duplicate_key_error};
pub use writer::{write_float, write_integer, write_string};
