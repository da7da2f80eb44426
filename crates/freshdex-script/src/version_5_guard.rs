//! Decides from the compiled code whether semantics version 4 can give a script another result than version 5.
//!
//! The rule: version 5 changes views, entries, sublists, arrays, streams, optionals, the result of `forEach` and a few
//! methods. One pass follows such values through the stack and the variables. Each must be consumed by an instruction that
//! is listed here as independent of the version, and any other use is refused. So is a change that a running iteration
//! could observe.

use crate::builtin::Builtin;
use crate::code::{BinaryOperator, Instruction, Method, Type, list_instructions};
use crate::views::ViewPart;

/// The error says what the script uses.
type GuardResult<T> = Result<T, &'static str>;

/// Where a value is from, which tells whether two containers can be the same one.
#[derive(Clone, Copy, PartialEq)]
enum Root {
    Unknown,
    Literal(Type),
    EmptyString,
    /// `params`, or a value within it.
    Params,
    /// `ctx._source` itself.
    Source,
    /// A value within `ctx._source`.
    Member,
    /// An element of the iteration with this index.
    Element(usize),
}

#[derive(Clone, Copy, PartialEq)]
enum Operand {
    /// A value that is the same in both versions.
    Plain(Root),
    Lambda {
        has_side_effect: bool,
        reads_outer_state: bool,
    },
    View(ViewPart, Root),
    /// The list of the for-each loop whose iteration has this index.
    LoopList(usize),
    /// An entry that is about to become the variable of its loop or lambda.
    NextEntry,
    Entry,
    SubList,
    Array,
    Stream(Type),
    Optional(Type),
    ForEachResult,
}

const UNKNOWN: Operand = Operand::Plain(Root::Unknown);

impl Operand {
    /// Fails for a value that depends on the version, because it has reached a use that is not listed.
    fn check_plain(self) -> GuardResult<()> {
        Err(match self {
            Self::Plain(_) | Self::Lambda { .. } => return Ok(()),
            Self::View(..) | Self::LoopList(_) => {
                "this use of [keySet], [values] or [entrySet] in a script"
            }
            Self::NextEntry | Self::Entry => {
                "a script that uses an entry of a map other than through its key and value"
            }
            Self::SubList => "a script that uses a [subList] other than to copy it",
            Self::Array => "this use of the result of [splitOnToken] in a script",
            Self::Stream(_) => "a script that keeps a stream, or whose stream has side effects",
            Self::Optional(_) => "this use of an optional in a script",
            Self::ForEachResult => "a script that uses the result of [each]",
        })
    }

    fn get_root(self) -> Root {
        match self {
            Self::Plain(root) | Self::View(_, root) => root,
            _ => Root::Unknown,
        }
    }
}

/// A loop over a view, or the lambda of a `forEach` or `replaceAll`.
#[derive(Clone, Copy)]
struct Iteration {
    part: ViewPart,
    root: Root,
    /// The offset in the code at which it ends.
    end_offset: usize,
    /// The lowest slot of its variables.
    first_slot: usize,
}

struct Guard<'a> {
    /// Each has the offset of its end.
    instructions: Vec<(Instruction<'a>, usize)>,
    /// Whether a jump leads to each offset of the code.
    is_jump_target: Vec<bool>,
    locals: [Operand; 256],
    /// By slot, the offset of the end of the last load of a plain value.
    plain_load_offsets: [usize; 256],
    iterations: Vec<Iteration>,
    /// Counts the instructions so far that can change a collection.
    mutation_count: usize,
    may_create_nan: bool,
    /// Whether an instruction so far can have put a value of `params` into another collection.
    stores_params: bool,
}

pub(crate) fn check_code(code: &[u8]) -> GuardResult<()> {
    let instructions = Vec::from_iter(list_instructions(code));
    // Only a `Builtin` creates a value that depends on the version.
    if !(instructions.iter()).any(|(instruction, _)| matches!(instruction, Instruction::Invoke(..)))
    {
        return Ok(());
    }
    let mut is_jump_target = vec![false; code.len() + 1];
    for &(instruction, end_offset) in &instructions {
        if let Instruction::Jump(length)
        | Instruction::JumpIfFalse(length)
        | Instruction::JumpIfNull(length) = instruction
        {
            is_jump_target[end_offset + length as usize] = true;
        }
    }
    let instruction_count = instructions.len();
    let mut guard = Guard {
        may_create_nan: instructions
            .iter()
            .any(|&(instruction, _)| may_create_nan(instruction)),
        instructions,
        is_jump_target,
        locals: [UNKNOWN; 256],
        plain_load_offsets: [0; 256],
        iterations: Vec::new(),
        mutation_count: 0,
        stores_params: false,
    };
    guard.check_body(0..instruction_count, Vec::new())
}

/// JSON has no NaN. This ignores one that follows from an overflow to infinity.
fn may_create_nan(instruction: Instruction<'_>) -> bool {
    use BinaryOperator::{Divide, Remainder};
    match instruction {
        Instruction::Binary(Divide | Remainder) | Instruction::Compound(Divide | Remainder) => true,
        Instruction::Float(float) => !float.is_finite(),
        Instruction::Double(double) => !double.is_finite(),
        Instruction::Invoke(builtin, _) => {
            matches!(builtin, Builtin::ParseFloat | Builtin::ParseDouble)
                || builtin >= Builtin::Sqrt
        }
        _ => false,
    }
}

/// Forgets the stack where paths of control part or join.
fn clear_stack(stack: &mut Vec<Operand>) -> GuardResult<()> {
    stack.drain(..).try_for_each(Operand::check_plain)
}

/// Fails if the `stack` has a value that can show a change of its collection before it is consumed.
fn check_pending_operands(stack: &[Operand]) -> GuardResult<()> {
    let follows_collection = |operand: &&Operand| {
        matches!(
            operand,
            Operand::View(..) | Operand::SubList | Operand::Stream(_)
        )
    };
    (stack.iter().filter(follows_collection)).try_for_each(|operand| operand.check_plain())
}

fn pop_operands(stack: &mut Vec<Operand>, count: usize) -> Vec<Operand> {
    let mut operands = vec![UNKNOWN; count.saturating_sub(stack.len())];
    operands.extend(stack.drain(stack.len().saturating_sub(count)..));
    operands
}

impl Guard<'_> {
    fn get_instruction(&self, index: usize) -> Option<Instruction<'_>> {
        Some(self.instructions.get(index)?.0)
    }

    /// Checks the script, a function or a lambda, which starts with its arguments on the `stack`.
    fn check_body(
        &mut self,
        indexes: std::ops::Range<usize>,
        mut stack: Vec<Operand>,
    ) -> GuardResult<()> {
        use Instruction::*;
        let mut index = indexes.start;
        while index < indexes.end {
            let (instruction, end_offset) = self.instructions[index];
            let mut next_index = index + 1;
            match instruction {
                KeyedLoop(_) => {}
                Function(length) | Lambda(_, length) => {
                    let body_end_offset = end_offset + length as usize;
                    next_index = (self.instructions)
                        .partition_point(|&(_, offset)| offset <= body_end_offset);
                    let receiver = stack.last().copied().unwrap_or(UNKNOWN);
                    let lambda = self.check_nested_body(index, next_index, receiver)?;
                    stack.extend(matches!(instruction, Lambda(..)).then_some(lambda));
                }
                Branch(distance) => {
                    clear_stack(&mut stack)?;
                    let distance = i32::from_le_bytes(distance) as isize;
                    self.check_repeated_loads(end_offset.saturating_add_signed(distance))?;
                }
                Jump(_) | JumpIfFalse(_) | JumpIfNull(_) | Return | ReturnValue => {
                    clear_stack(&mut stack)?
                }
                CallFunction(_) => {
                    clear_stack(&mut stack)?;
                    // The functions precede all other code.
                    if self.mutation_count > 0 {
                        self.check_mutation(Root::Unknown, true)?;
                    }
                }
                Pop => drop(stack.pop()),
                DuplicatePair => {
                    let pair = pop_operands(&mut stack, 2);
                    stack.extend(pair.repeat(2));
                }
                LoadLocal(slot) => {
                    let value = self.locals[usize::from(slot)];
                    if value.check_plain().is_ok() {
                        self.plain_load_offsets[usize::from(slot)] = end_offset;
                    }
                    stack.push(value);
                }
                StoreLocal(slot) => {
                    let value = stack.pop().unwrap_or(UNKNOWN);
                    self.store_local(slot.into(), value)?;
                    stack.push(value);
                }
                Convert(Type::List)
                    if let Some(&Operand::View(part, root)) = stack.last()
                        && let Some(iteration) = self.find_loop(index, part, root) =>
                {
                    stack.pop();
                    stack.push(Operand::LoopList(self.iterations.len()));
                    self.iterations.push(iteration);
                }
                _ => {
                    let operands =
                        pop_operands(&mut stack, instruction.count_operands().unwrap_or(0));
                    let old_mutation_count = self.mutation_count;
                    let result = self.evaluate_instruction(index, &operands)?;
                    if self.mutation_count > old_mutation_count {
                        check_pending_operands(&stack)?;
                    }
                    stack.push(result);
                }
            }
            let offset = self.instructions[next_index - 1].1;
            if self.is_jump_target[offset] {
                clear_stack(&mut stack)?;
            }
            while let Some(iteration) = self
                .iterations
                .pop_if(|iteration| iteration.end_offset <= offset)
            {
                self.locals[iteration.first_slot..].fill(UNKNOWN);
            }
            index = next_index;
        }
        Ok(())
    }

    /// Fails if a jump to `target_offset` repeats a load that took its variable for a plain value, which it is no longer.
    fn check_repeated_loads(&self, target_offset: usize) -> GuardResult<()> {
        (self.locals.iter().zip(self.plain_load_offsets))
            .filter(|&(local, offset)| {
                offset > target_offset && matches!(local, Operand::Array | Operand::Optional(_))
            })
            .try_for_each(|(local, _)| local.check_plain())
    }

    /// Returns the iteration of the for-each loop that converts its list at `index`, if that is one.
    fn find_loop(&self, index: usize, part: ViewPart, root: Root) -> Option<Iteration> {
        use Instruction::{Call, Invoke, JumpIfFalse, StoreLocal};
        let [
            _,
            (StoreLocal(slot), _),
            (Call(Method::Size), _),
            ref rest @ ..,
        ] = self.instructions[index..]
        else {
            return None;
        };
        let end_offset = rest.windows(2).take(12).find_map(|pair| match *pair {
            [
                (Invoke(Builtin::HasNext, _), _),
                (JumpIfFalse(length), offset),
            ] => Some(offset + length as usize),
            _ => None,
        })?;
        Some(Iteration {
            part,
            root,
            end_offset,
            first_slot: slot.into(),
        })
    }

    /// Checks the function or lambda at `index`, whose body ends before `next_index`.
    fn check_nested_body(
        &mut self,
        index: usize,
        next_index: usize,
        receiver: Operand,
    ) -> GuardResult<Operand> {
        use Instruction::*;
        let parameter_count = match self.instructions[index].0 {
            Lambda(count, _) => usize::from(count),
            _ => 0,
        };
        // The body converts and stores each parameter first.
        let first_slot = match self.get_instruction(index + 2) {
            Some(StoreLocal(slot)) if parameter_count > 0 => usize::from(slot),
            _ => 0,
        };
        let (outer_locals, old_mutation_count) = (self.locals, self.mutation_count);
        let mut argument = UNKNOWN;
        let part = match receiver {
            Operand::View(part, _) => part,
            _ => ViewPart::Values,
        };
        if let Some(Invoke(Builtin::ForEach | Builtin::ReplaceAll, _)) =
            self.get_instruction(next_index)
            && !matches!(receiver, Operand::Optional(_))
        {
            argument = Operand::Plain(Root::Element(self.iterations.len()));
            self.iterations.push(Iteration {
                part,
                root: receiver.get_root(),
                end_offset: self.instructions[next_index - 1].1,
                first_slot,
            });
        }
        if part == ViewPart::Entries {
            argument = Operand::NextEntry;
        }
        self.check_body(index + 1..next_index, vec![argument; parameter_count])?;
        self.locals = outer_locals;
        let reads_outer_state =
            self.instructions[index + 1..next_index]
                .iter()
                .any(|(instruction, _)| match *instruction {
                    LoadLocal(slot) => usize::from(slot) < first_slot,
                    Context | Source | CallFunction(_) => true,
                    _ => false,
                });
        Ok(Operand::Lambda {
            has_side_effect: self.mutation_count > old_mutation_count,
            reads_outer_state,
        })
    }

    fn store_local(&mut self, slot: usize, value: Operand) -> GuardResult<()> {
        let local = &mut self.locals[slot];
        *local = match (*local, value) {
            (Operand::Plain(_), Operand::NextEntry) => Operand::Entry,
            (Operand::Plain(_), Operand::LoopList(_) | Operand::Array | Operand::Optional(_)) => {
                value
            }
            (Operand::Plain(_), Operand::Plain(Root::Element(index)))
                if self
                    .iterations
                    .get(index)
                    .is_some_and(|iteration| slot >= iteration.first_slot) =>
            {
                value
            }
            (Operand::Plain(_), _) => value.check_plain().map(|()| UNKNOWN)?,
            // A branch may skip the assignment, so the variable may keep its earlier value.
            (old_value, _) if old_value == value => value,
            (old_value, _) => value.check_plain().map(|()| old_value)?,
        };
        Ok(())
    }

    /// Fails if a running iteration could observe a change of the collection from `root`.
    fn check_mutation(&mut self, root: Root, may_remove_key: bool) -> GuardResult<()> {
        self.mutation_count += 1;
        for (index, iteration) in self.iterations.iter().enumerate() {
            let is_other_collection = match (iteration.root, root) {
                (Root::Params, Root::Member) => !self.stores_params,
                (Root::Params | Root::Member, Root::Source) => true,
                (_, Root::Element(element_index)) => element_index == index,
                _ => false,
            };
            let is_observable = match iteration.part {
                ViewPart::Keys => false,
                ViewPart::Entries => may_remove_key,
                ViewPart::Values => true,
            };
            if is_observable && !is_other_collection {
                return Err(
                    "a script that may change a collection while it iterates over its values or entries",
                );
            }
        }
        Ok(())
    }

    /// Returns the result of the instruction at `index`, which has no effect on the control flow or the variables.
    fn evaluate_instruction(&mut self, index: usize, operands: &[Operand]) -> GuardResult<Operand> {
        use Instruction::*;
        use Operand::{Array, Entry, LoopList, NextEntry, Plain, SubList, View};
        let instruction = self.instructions[index].0;
        let receiver = operands.first().copied().unwrap_or(UNKNOWN);
        let arguments = operands.get(1..).unwrap_or_default();
        let copies_argument = matches!(
            instruction,
            Call(Method::AddAll) | Invoke(Builtin::JoinStrings, _)
        );
        for &argument in arguments {
            if !(copies_argument
                && matches!(
                    argument,
                    View(ViewPart::Keys | ViewPart::Values, _) | SubList | Array
                ))
            {
                argument.check_plain()?;
            }
        }
        match instruction {
            // Painless fails if the receiver is being iterated over.
            Call(Method::Add | Method::AddAll) => self.mutation_count += 1,
            _ if instruction.may_mutate() => {
                let only_assigns = matches!(
                    instruction,
                    Set | Exchange
                        | Call(Method::Put | Method::PutAll | Method::PutIfAbsent)
                        | Invoke(Builtin::SetValue, _)
                );
                self.check_mutation(receiver.get_root(), !only_assigns)?
            }
            _ => {}
        }
        self.stores_params |=
            instruction.may_mutate() && arguments.last() == Some(&Plain(Root::Params));
        Ok(match (instruction, receiver) {
            (Int(_), _) => Plain(Root::Literal(Type::Int)),
            (Long(_), _) => Plain(Root::Literal(Type::Long)),
            (Double(_), _) => Plain(Root::Literal(Type::Double)),
            (String(""), _) => Plain(Root::EmptyString),
            (Params, _) | (Get | Call(Method::Get), Plain(Root::Params)) => Plain(Root::Params),
            (Source, _) => Plain(Root::Source),
            (Get | Call(Method::Get), Plain(Root::Source | Root::Member)) => Plain(Root::Member),
            (Get | Call(Method::Get), Plain(Root::Element(_))) => receiver,
            (Cast(Type::Def) | Convert(Type::Def), _) | (Cast(Type::Map), Plain(_)) => receiver,
            (Call(Method::Get), LoopList(iteration_index)) => {
                match self.iterations.get(iteration_index) {
                    Some(iteration) if iteration.part == ViewPart::Entries => NextEntry,
                    _ => Plain(Root::Element(iteration_index)),
                }
            }
            (Get, Entry | Array)
            | (Convert(Type::List), Array)
            | (Call(Method::Size), LoopList(_))
            | (Call(Method::IsEmpty), Operand::Optional(_))
            | (Call(Method::Size | Method::IsEmpty), View(..) | SubList)
            | (
                Call(Method::Contains | Method::Remove | Method::Clear),
                View(ViewPart::Keys | ViewPart::Values, _),
            ) => UNKNOWN,
            (Invoke(Builtin::Min, _), Operand::Stream(Type::Double)) if self.may_create_nan => {
                return Err("a script that takes the [min] of doubles which may be NaN");
            }
            (Invoke(builtin, _), _) => evaluate_builtin(builtin, receiver, arguments)?,
            _ => receiver.check_plain().map(|()| UNKNOWN)?,
        })
    }
}

fn evaluate_builtin(
    builtin: Builtin,
    receiver: Operand,
    arguments: &[Operand],
) -> GuardResult<Operand> {
    use Builtin::*;
    use Operand::{Array, Entry, ForEachResult, Optional, Plain, View};
    let argument = arguments.first().copied().unwrap_or(UNKNOWN);
    let (has_side_effect, reads_outer_state) = match argument {
        Operand::Lambda {
            has_side_effect,
            reads_outer_state,
        } => (has_side_effect, reads_outer_state),
        _ => (false, false),
    };
    let is_list = matches!(
        receiver,
        Plain(_) | View(ViewPart::Keys | ViewPart::Values, _) | Operand::SubList | Array
    );
    Ok(match (builtin, receiver) {
        (Substring, _) => return Err("a script that calls [substring]"),
        (EqualsIgnoreCase, _) => return Err("a script that calls [equalsIgnoreCase]"),
        (Replace, _) if argument == Plain(Root::EmptyString) => {
            return Err("a script that replaces the empty string");
        }
        (Pow, _) if argument == UNKNOWN => {
            return Err("a script that calls [Math.pow] with a computed exponent");
        }
        (ReplaceAll, _) if has_side_effect || reads_outer_state => {
            return Err(
                "a script whose lambda of [replaceAll] uses more than its arguments and [params]",
            );
        }
        (KeySet, Plain(root)) => View(ViewPart::Keys, root),
        (Values, Plain(root)) => View(ViewPart::Values, root),
        (EntrySet, Plain(root)) => View(ViewPart::Entries, root),
        (SubList, Plain(_)) => Operand::SubList,
        (SplitOnToken, Plain(_)) => Array,
        (ForEach, Plain(_) | View(..) | Optional(_)) => ForEachResult,
        (GetKey | GetValue | SetValue, Entry) => UNKNOWN,
        (RemoveIf, View(..)) if !has_side_effect && !reads_outer_state => UNKNOWN,
        (RemoveAll | RetainAll | ContainsAll, View(ViewPart::Keys | ViewPart::Values, _)) => {
            UNKNOWN
        }
        (CopyList | Join | MinElement | MaxElement, _) if is_list => UNKNOWN,
        (Stream, _) if is_list => Operand::Stream(Type::Def),
        (_, Operand::Stream(element_type)) if !has_side_effect => match builtin {
            Stream => Operand::Stream(Type::Def),
            MapToInt => Operand::Stream(Type::Int),
            MapToLong => Operand::Stream(Type::Long),
            MapToDouble => Operand::Stream(Type::Double),
            _ if builtin.is_stream_step() => receiver,
            FindFirst | Min | Max => Optional(element_type),
            Average if element_type != Type::Long => Optional(Type::Double),
            AnyMatch | AllMatch | NoneMatch | Count | Sum | Collect => UNKNOWN,
            _ => return Err("this terminal operation of a stream in a script"),
        },
        (IsPresent | Unwrap, Optional(_)) | (OrElse, Optional(Type::Def | Type::Int)) => UNKNOWN,
        (OrElse, Optional(element_type)) if argument == Plain(Root::Literal(element_type)) => {
            UNKNOWN
        }
        _ => receiver.check_plain().map(|()| UNKNOWN)?,
    })
}
