//! Evaluates an operation on a whole row.

use freshdex_core::operation::{
    Extension, MemberDecoder, MemberName, MembersEncoder, Operation, OperationKind,
    OperationResult, OperationStatus, SourceValue,
};
use freshdex_core::search::SourceFilter;
use freshdex_core::{Result, Version};

use crate::condition::{KeyState, decide_change};
use crate::evaluator::{Evaluator, MemberMap};
use crate::resolution::{Resolution, RowReader};
use crate::source::{SourceMember, measure_source};

pub struct Evaluation {
    /// It never has the source that an [`Extension`] requests.
    pub result: OperationResult,
    pub new_state: KeyState,
    /// The encoded members of the row, if the operation writes one.
    pub new_row: Option<Vec<u8>>,
}

struct WholeRow<'a> {
    evaluator: Evaluator<'a>,
    members: MemberMap<'a>,
}

impl<'a> RowReader<'a> for WholeRow<'a> {
    fn read_member(&mut self, name: &'a str) -> Result<Option<SourceValue<'a>>> {
        let member_id = self.evaluator.schema.find_member(name);
        let name = member_id.map_or(MemberName::Unmapped(name), MemberName::Mapped);
        Ok(self.members.get(&name).copied())
    }

    fn read_source(&mut self, filter: &SourceFilter) -> Result<String> {
        let members = Vec::from_iter(self.members.clone());
        self.evaluator.write_source(&members, filter, &mut 0)
    }

    fn may_have_path_key(&mut self) -> Result<bool> {
        Ok((self.members.keys()).any(|&name| self.evaluator.is_path_key(name)))
    }
}

fn decode_members(decoder: MemberDecoder<'_>) -> Result<Vec<SourceMember<'_>>> {
    decoder.collect()
}

impl Evaluator<'_> {
    /// Evaluates `operation` on `encoded_row`, which has the members of a key in `state`. A change takes `sequence_number`.
    ///
    /// It knows no budget of a shard. An error means that an input is malformed.
    pub fn evaluate_operation(
        &self,
        state: KeyState,
        encoded_row: &[u8],
        operation: &Operation<'_>,
        sequence_number: Version,
        work_bytes: &mut usize,
    ) -> Result<Evaluation> {
        let keep_row = |result| {
            Ok(Evaluation {
                result,
                new_state: state,
                new_row: None,
            })
        };
        *work_bytes += encoded_row.len();
        let mut row = WholeRow {
            evaluator: *self,
            members: self.rename_members(&decode_members(MemberDecoder::new(encoded_row))?)?,
        };
        let mut resolution = Resolution::Original;
        if let Some(extension) = operation.extension {
            let script = Extension::decode_extension(extension)?.script;
            resolution = self.resolve_operation(&mut row, state, operation, script, work_bytes)?;
        }
        let operation = match resolution {
            Resolution::Original => operation,
            Resolution::Unchanged(result) => return keep_row(result),
            Resolution::Replaced(kind, ref members) => &operation.replace_members(kind, members)?,
        };
        let (status, document_version) = match decide_change(operation, state) {
            Ok(decision) => decision,
            Err(result) => return keep_row(result),
        };
        let mut new_state = KeyState::Deleted { document_version };
        let mut new_row = None;
        if operation.kind != OperationKind::Delete {
            let old_members = matches!(state, KeyState::Exists { .. }).then_some(row.members);
            match self.create_row(state, old_members, operation, work_bytes)? {
                Ok(encoded_members) => new_row = Some(encoded_members),
                Err(result) => return keep_row(result),
            }
            new_state = KeyState::Exists {
                document_version,
                sequence_number,
            };
        }
        Ok(Evaluation {
            result: OperationResult {
                status,
                document_version,
                sequence_number,
                detail: None,
            },
            new_state,
            new_row,
        })
    }

    /// Returns the encoded members after a resolved `operation` whose condition holds, or why it changes nothing.
    fn create_row(
        &self,
        state: KeyState,
        old_members: Option<MemberMap<'_>>,
        operation: &Operation<'_>,
        work_bytes: &mut usize,
    ) -> Result<Result<Vec<u8>, OperationResult>> {
        let members = match (operation.kind, old_members) {
            (OperationKind::Update | OperationKind::Upsert, Some(mut old_members)) => {
                let patch = decode_members(operation.members.clone())?;
                self.nest_before_patch(&mut old_members, &patch)?;
                let mut members = old_members.clone();
                let measure_old_row = || {
                    Ok(measure_source(
                        self.schema,
                        &Vec::from_iter(old_members.clone()),
                    ))
                };
                match self.merge_patch(
                    &mut members,
                    &patch,
                    operation,
                    measure_old_row,
                    work_bytes,
                )? {
                    OperationStatus::Updated => {}
                    status => return Ok(Err(state.create_result(status))),
                }
                if let Some(error) = self.validate_patched_row(&old_members, &members, operation)? {
                    return Ok(Err(state.create_invalid_result(error)));
                }
                members
            }
            _ => self.rename_members(&decode_members(operation.members.get_upsert_document())?)?,
        };
        let mut encoded_members = Vec::new();
        let mut encoder = MembersEncoder::new(&mut encoded_members);
        for (name, value) in members {
            encoder.push_member(name, value);
        }
        *work_bytes += encoded_members.len();
        Ok(Ok(encoded_members))
    }
}
