//! The changes of a definition that start and end a [rebuild](crate::schema::rebuild).

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::rebuild_body::remove_unchanged_parts;
use super::rebuild_target::{FieldSources, RebuildTarget};
use crate::schema::history::{SchemaChange, SchemaVersion};
use crate::schema::placeholder::FIRST_PLACEHOLDER_ID;
use crate::schema::rebuild::{
    FieldStage, PendingMapping, RebuildOutcome, RebuildTask, Replacement,
};
use crate::schema::{Dynamic, FieldInput, Member, MemberId};
use crate::{Error, FieldId, IndexDefinition, Result, Schema};

const MAX_ATTEMPT_COUNT: u32 = 10;

/// Leaves an id for each field that a mapping can gain later. A retired field keeps its id.
const MAX_FIELD_ID_COUNT: usize =
    FIRST_PLACEHOLDER_ID as usize - 3 * super::MAX_FIELD_LIMIT as usize;

/// A repetition of an action has no effect.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RebuildAction {
    Start {
        task_number: u64,
        request_json: String,
    },
    /// Every row has its values in the fields that this version has added.
    Complete(SchemaVersion),
    /// Ends the rebuild of this version without changing the mapping.
    Abort(SchemaVersion, RebuildOutcome),
    /// Like `Start`, and records [`RebuildTask::index_patterns`]. Needs cluster version 5.
    StartWithPatterns {
        task_number: u64,
        request_json: String,
        index_patterns: Vec<String>,
    },
    /// Like `Complete`, but the task continues until `Finish`. Both need cluster version 5.
    Switch(SchemaVersion),
    /// The rows of the task's new mapping have also entered the fields that were added before it.
    Finish { task_number: u64 },
    /// Replaces the reason of a failed task by one without data that its index no longer has. It needs cluster version 5.
    Redact { task_number: u64, reason: String },
}

impl IndexDefinition {
    /// Returns the definition after `action`.
    pub fn apply_rebuild_action(&self, action: &RebuildAction, now_millis: u64) -> Result<Self> {
        let mut definition = self.clone();
        let pending_version = self
            .schema
            .pending_mapping
            .as_ref()
            .map(|pending| pending.version);
        let outcome = match action {
            RebuildAction::Start {
                task_number,
                request_json,
            }
            | RebuildAction::StartWithPatterns {
                task_number,
                request_json,
                ..
            } => {
                if (self.schema.rebuild_task.as_ref())
                    .is_none_or(|task| task.number != *task_number)
                {
                    let is_version_5 = matches!(action, RebuildAction::StartWithPatterns { .. });
                    definition.start_task(*task_number, request_json, is_version_5, now_millis)?;
                }
                if let RebuildAction::StartWithPatterns { index_patterns, .. } = action
                    && let Some(task) = &mut definition.schema.rebuild_task
                {
                    task.index_patterns = Some(index_patterns.clone());
                }
                None
            }
            RebuildAction::Complete(version) | RebuildAction::Switch(version)
                if pending_version == Some(*version) =>
            {
                let ends_task = matches!(action, RebuildAction::Complete(_));
                let outcome = definition.complete_rebuild(!ends_task);
                outcome
                    .map(|outcome| outcome.filter(|_| ends_task))
                    .unwrap_or_else(|error| {
                        definition.clone_from(self);
                        definition.schema.retire_pending_fields();
                        Some(RebuildOutcome::Failed(error.message))
                    })
            }
            RebuildAction::Abort(version, outcome) if pending_version == Some(*version) => {
                definition.schema.retire_pending_fields();
                Some(outcome.clone())
            }
            RebuildAction::Finish { task_number } => (self.schema.find_running_task())
                .filter(|task| task.number == *task_number && pending_version.is_none())
                .map(|_| RebuildOutcome::Completed),
            RebuildAction::Redact {
                task_number,
                reason,
            } => {
                if let Some(task) = (definition.schema.rebuild_task.as_mut())
                    .filter(|task| task.number == *task_number)
                    && let Some((_, RebuildOutcome::Failed(old_reason))) = &mut task.end
                {
                    old_reason.clone_from(reason);
                }
                None
            }
            RebuildAction::Complete(_) | RebuildAction::Switch(_) | RebuildAction::Abort(..) => {
                None
            }
        };
        if let Some((task, outcome)) = definition.schema.rebuild_task.as_mut().zip(outcome) {
            task.end = Some((now_millis, outcome));
        }
        Ok(definition)
    }

    fn start_task(
        &mut self,
        number: u64,
        request_json: &str,
        is_version_5: bool,
        start_millis: u64,
    ) -> Result<()> {
        if self.schema.pending_mapping.is_some() || self.schema.find_running_task().is_some() {
            return Err(Error::invalid_request(format!(
                "index [{}] has a running rebuild; wait for its task, or cancel it",
                self.name
            )));
        }
        let request_json = &remove_unchanged_parts(self, request_json)?;
        let mut target = RebuildTarget::new(self, request_json, false)?;
        // The earlier version remains if a rebuild cannot replace one of the fields that depend on it.
        if is_version_5
            && target.schema.has_outdated_tokens()
            && let Ok(latest_target) = RebuildTarget::new(self, request_json, true)
        {
            target = latest_target;
        }
        self.schema
            .add_pending_fields(&target, request_json, is_version_5)?;
        let previous_task = self.schema.rebuild_task.take().filter(|_| is_version_5);
        self.schema.rebuild_task = Some(Box::new(RebuildTask {
            number,
            start_millis,
            attempt_count: 1,
            end: None,
            index_patterns: None,
            predecessors: previous_task.map_or_else(Vec::new, |task| task.into_predecessors()),
        }));
        Ok(())
    }

    /// Returns `None` if the rebuild has started again, because the mapping or the settings have changed meanwhile.
    fn complete_rebuild(&mut self, is_version_5: bool) -> Result<Option<RebuildOutcome>> {
        let request_json = self.schema.get_pending_mapping().request_json.clone();
        let analysis = &self.schema.get_pending_mapping().analysis;
        let has_latest_analysis = analysis.has_latest_version();
        let target = RebuildTarget::new(self, &request_json, has_latest_analysis)?;
        if self.schema.has_pending_fields_of(&target) {
            self.schema.adopt_target(&target)?;
            self.mappings_json = target.mappings_json;
            return Ok(Some(RebuildOutcome::Completed));
        }
        if let Some(task) = &mut self.schema.rebuild_task {
            if task.attempt_count == MAX_ATTEMPT_COUNT {
                return Err(Error::invalid_request(format!(
                    "other requests have changed the rebuilt fields during each of {MAX_ATTEMPT_COUNT} attempts"
                )));
            }
            task.attempt_count += 1;
        }
        self.schema.retire_pending_fields();
        self.schema
            .add_pending_fields(&target, &request_json, is_version_5)?;
        Ok(None)
    }
}

impl Schema {
    fn get_pending_mapping(&self) -> &PendingMapping {
        self.pending_mapping
            .as_deref()
            .expect("a rebuild is running")
    }

    fn list_pending_fields(&self) -> Vec<FieldId> {
        let field_ids = 0..self.fields.len() as FieldId;
        (field_ids.filter(|&id| self.get_field(id).get_stage() == FieldStage::Pending)).collect()
    }

    /// Starts a version with a [`Replacement`], which the setters below complete.
    fn start_replacement(&mut self) {
        let replacement = Replacement {
            sort_fields: self.sort_fields.clone(),
            pending_mapping: self.pending_mapping.clone(),
            ..Replacement::default()
        };
        self.changes.push(SchemaChange {
            replacement: Some(Box::new(replacement)),
            ..self.create_empty_change()
        });
    }

    fn get_replacement(&mut self) -> &mut Replacement {
        let replacement = self
            .changes
            .last_mut()
            .and_then(|change| change.replacement.as_mut());
        replacement.expect("a replacement was started")
    }

    fn set_field_stage(&mut self, field_id: FieldId, stage: FieldStage) {
        let field = self.get_field(field_id).with_stage(field_id, stage);
        let old_field = std::mem::replace(&mut self.fields[usize::from(field_id)], field);
        self.get_replacement()
            .fields
            .entry(field_id)
            .or_insert(old_field);
        self.field_index = Default::default();
    }

    fn set_inputs(&mut self, member_id: MemberId, inputs: Vec<FieldInput>) {
        let member_index = usize::from(member_id);
        let is_old_member = self
            .changes
            .last()
            .is_some_and(|change| member_index < change.member_count);
        let old_inputs = std::mem::replace(&mut self.members[member_index].inputs, inputs);
        if is_old_member && old_inputs != self.members[member_index].inputs {
            self.get_replacement()
                .inputs
                .entry(member_id)
                .or_insert(old_inputs);
        }
    }

    fn get_or_add_member(&mut self, name: &str) -> MemberId {
        self.find_member(name).unwrap_or_else(|| {
            let member = Member {
                name: name.to_owned(),
                inputs: Vec::new(),
            };
            self.member_index.push_entry(&mut self.members, member);
            (self.members.len() - 1) as MemberId
        })
    }

    fn add_pending_fields(
        &mut self,
        target: &RebuildTarget,
        request_json: &str,
        is_version_5: bool,
    ) -> Result<()> {
        let added_count = target.new_field_ids.len().max(target.schema.members.len());
        if self.fields.len().max(self.members.len()) + added_count > MAX_FIELD_ID_COUNT {
            return Err(Error::invalid_request(format!(
                "with those of earlier rebuilds, the index would have over {MAX_FIELD_ID_COUNT} fields; use [_reindex]"
            )));
        }
        self.start_replacement();
        let mut pending_ids = BTreeMap::new();
        for &target_id in &target.new_field_ids {
            let field_id = self.fields.len() as FieldId;
            let field = target
                .schema
                .get_field(target_id)
                .with_stage(field_id, FieldStage::Pending);
            self.field_index.push_entry(&mut self.fields, field);
            pending_ids.insert(target_id, field_id);
        }
        for member in &target.schema.members {
            let member_id = self.get_or_add_member(&member.name);
            let mut inputs = self.members[usize::from(member_id)].inputs.clone();
            inputs.extend(member.inputs.iter().filter_map(|input| {
                Some(FieldInput {
                    path: input.path.clone(),
                    field_id: *pending_ids.get(&input.field_id)?,
                })
            }));
            self.set_inputs(member_id, inputs);
        }
        let find_successor = |field_id| {
            let target_id = target.schema.find_field(&self.get_field(field_id).name)?;
            pending_ids.get(&target_id).copied()
        };
        let mut objects = target.schema.objects.clone();
        let needs_templates =
            (objects.values()).any(|object| object.dynamic == Some(Dynamic::StrictAllowTemplates));
        objects.retain(|path, object| is_version_5 && self.objects.get(path) != Some(object));
        self.pending_mapping = Some(Box::new(PendingMapping {
            dynamic_rules: match needs_templates && !objects.is_empty() {
                true => target.schema.dynamic_rules.clone(),
                false => Default::default(),
            },
            objects,
            version: self.get_version(),
            request_json: request_json.to_owned(),
            analysis: target.schema.settings.analysis.clone(),
            successors: (target.retired_field_ids.iter())
                .map(|&id| (id, find_successor(id)))
                .collect(),
        }));
        Ok(())
    }

    fn has_pending_fields_of(&self, target: &RebuildTarget) -> bool {
        let (sources, target_sources) =
            (FieldSources::new(self), FieldSources::new(&target.schema));
        let has_pending_field = |&target_id: &FieldId| {
            (self.find_pending_field(&target.schema.get_field(target_id).name))
                .is_some_and(|field_id| sources.is_equivalent(field_id, &target_sources, target_id))
        };
        (self.get_pending_mapping().successors.keys()).eq(&target.retired_field_ids)
            && self.list_pending_fields().len() == target.new_field_ids.len()
            && target.new_field_ids.iter().all(has_pending_field)
    }

    fn retire_pending_fields(&mut self) {
        self.start_replacement();
        for member_id in 0..self.members.len() as MemberId {
            let mut inputs = self.members[usize::from(member_id)].inputs.clone();
            inputs.retain(|input| !self.is_pending_input(input));
            self.set_inputs(member_id, inputs);
        }
        for field_id in self.list_pending_fields() {
            self.set_field_stage(field_id, FieldStage::Retired);
        }
        self.pending_mapping = None;
    }

    fn adopt_target(&mut self, target: &RebuildTarget) -> Result<()> {
        self.start_replacement();
        self.sort_fields = self.list_next_sort_fields().collect();
        self.pending_mapping = None;
        for &field_id in &target.retired_field_ids {
            self.set_field_stage(field_id, FieldStage::Retired);
        }
        for field_id in self.list_pending_fields() {
            self.set_field_stage(field_id, FieldStage::Live);
        }
        let mut field_ids = Vec::new();
        for field in &target.schema.fields {
            let field_id =
                (self.find_field(&field.name)).expect("each field is live or was pending");
            self.fields[usize::from(field_id)].replace_search_options(field)?;
            field_ids.push(field_id);
        }
        for member in &target.schema.members {
            self.get_or_add_member(&member.name);
        }
        for member_id in 0..self.members.len() as MemberId {
            let target_id = target
                .schema
                .find_member(&self.members[usize::from(member_id)].name);
            let inputs =
                (target_id.iter()).flat_map(|&id| &target.schema.members[usize::from(id)].inputs);
            let convert_input = |input: &FieldInput| FieldInput {
                path: input.path.clone(),
                field_id: field_ids[usize::from(input.field_id)],
            };
            self.set_inputs(member_id, inputs.map(convert_input).collect());
        }
        let old_objects = std::mem::replace(&mut self.objects, target.schema.objects.clone());
        let change = self.changes.last_mut().expect("a replacement was started");
        for path in old_objects.keys().chain(self.objects.keys()) {
            if old_objects.get(path) != self.objects.get(path) {
                change
                    .objects
                    .insert(path.clone(), old_objects.get(path).copied());
            }
        }
        self.dynamic_rules.clone_from(&target.schema.dynamic_rules);
        let old_settings = std::mem::replace(&mut self.settings, target.schema.settings.clone());
        self.get_replacement().analysis = Some(old_settings.analysis);
        Ok(())
    }
}
