"""A rank's state and the operations on it: run a step, describe it as a piece, restore it."""

import os
import time
from collections.abc import Callable
from typing import Any

import psutil

from tideover.checks import Check
from tideover.errors import ProgramError
from tideover.output.background_writers import wait_for_background_writers
from tideover.output.directory import OutputDirectory
from tideover.output.manifest import OutputSection
from tideover.output.write_errors import flush_c_streams
from tideover.protocol.identifiers import NO_BALLOT, parse_epoch
from tideover.rank import messages
from tideover.rank.agent_link import AgentLink
from tideover.rank.bootstrap_log import LogReader
from tideover.rank.environment_reads import EnvironmentReads
from tideover.rank.exit_handlers import ExitHandlers
from tideover.rank.failures import (
    DivergenceError,
    IncompletePieceError,
    StateMismatchError,
    UnsavedVariableError,
)
from tideover.rank.files.kept_files import find_local_prefix
from tideover.rank.files.library_writers import LibraryWriters
from tideover.rank.files.offsets.open_inputs import OpenInputs
from tideover.rank.files.watch import FileWatch
from tideover.rank.flow_control import FlowControl
from tideover.rank.global_generators import (
    restore_global_generators,
    save_global_generators,
    use_system_entropy,
)
from tideover.rank.initial_digest import combine_initial_digests
from tideover.rank.interruptions import Interruptions
from tideover.rank.job import EndCondition
from tideover.rank.loading import open_piece, restore_output
from tideover.rank.native_handlers import NativeHandlers
from tideover.rank.output_path import reject_output_path
from tideover.rank.output_searches import OutputSearches
from tideover.rank.outside.import_replay import LateImports
from tideover.rank.outside.variables import OutsideVariables
from tideover.rank.piece import FirstStep, PieceLabel, PieceReader, PieceWriter
from tideover.rank.process_attributes import ProcessAttributes
from tideover.rank.recent_children import recent_children
from tideover.rank.runtime_collectives import tune_radix
from tideover.rank.shared_words import LOG_BYTES, PROCESS_ID, STEP, record_step_time
from tideover.rank.standard_output import StepMarker
from tideover.state.changes import encode_signatures, refuse_dropped_objects
from tideover.state.codec import (
    EncodedState,
    StateOrigins,
    encode_state,
    read_state,
    record_origins,
    restore_state,
)
from tideover.state.encoder import Placements
from tideover.state.late_entries import LateEntries
from tideover.state.swaps import SwapCheck
from tideover.state.value_digests import compute_key_digests
from tideover.transport.messages import SETUP_STEP, Payload


class Stepper:
    """Runs the program's steps, live or from a log, as the endpoint is set up.

    Attributes:
        step: The step that is running, or that runs next.
        replayed_step_count: The steps that this process has run as a shadow.
        group_words: The shared words of all ranks of the group.
        variables: Those outside the state, from `track_variables` on.
    """

    def __init__(
        self,
        specification: messages.RankSpecification,
        link: AgentLink,
        output: OutputDirectory,
        marker: StepMarker,
        files: FileWatch,
        open_inputs: OpenInputs,
    ) -> None:
        self.step = SETUP_STEP
        self.specification = specification
        self.output = output
        self.marker = marker
        self.files = files
        self.environment = EnvironmentReads(specification.seed)
        self.replayed_step_count = 0
        self.group_words: list[memoryview] = []
        self.variables: OutsideVariables | None = None
        self._open_inputs = open_inputs
        self._library_writers = LibraryWriters(output.path)
        self._link = link
        self._endpoint = link.endpoint
        self._words = link.words
        self._flow_control = FlowControl(link.endpoint)
        self._exit_handlers = ExitHandlers()
        self._native_handlers = NativeHandlers()
        self._interruptions = Interruptions(link, marker)
        self._process = ProcessAttributes(str(output.path))
        self._end_condition = EndCondition(None, None)
        self._advance: Callable[[Any, int], object] = _do_nothing
        self._state: Any = None
        self._origins = StateOrigins()
        self._late_entries: LateEntries | None = None
        self._late_imports: LateImports | None = None
        self._initial_digest: str | None = None
        self._first_step: FirstStep | None = None
        self._divergence: DivergenceError | None = None
        self._signatures = b""
        self._searches = OutputSearches(link.endpoint, output.path, link.send)

    def start(
        self, advance: Callable[[Any, int], object], state: Any, end_condition: EndCondition
    ) -> None:
        """End set-up."""
        self._advance, self._state, self._end_condition = advance, state, end_condition
        self.files.check_open_files()
        self.files.allow_growth(self._open_inputs.start(advance, state))
        self.files.select_local_files(find_local_prefix(self._endpoint, self.specification))
        self.collect_child_searches()
        record_origins(state, self._origins)
        # A state beyond the memory is about to be refused, which must not wait for its digest.
        is_hashed = self.encode_state().byte_count < psutil.virtual_memory().total
        own_state = save_global_generators() + self.compute_digest().encode() if is_hashed else b""
        digest = combine_initial_digests(self._endpoint, own_state)
        self.environment.exclude_node_variables(self._endpoint)
        tune_radix(self._endpoint)
        self._initial_digest = digest if is_hashed else None
        self._end_step()

    def collect_child_searches(self) -> None:
        """Report the searches of the output directory that children and native code have made."""
        if self.specification.rank_count > 1:
            missed_paths, appended_paths = self.files.take_misses()
            for path in missed_paths:
                self._searches.add_miss(path)
            self.output.add_appended_paths(appended_paths)
        self._searches.add_child_searches(self.files.take_searches)

    def release_program(self) -> None:
        """Drop the state, whose objects may own files that are flushed when they are collected."""
        self._advance, self._state, self._origins = _do_nothing, None, StateOrigins()
        if self.variables is not None:
            self.variables.release_program()
        self._late_entries = self._late_imports = self.variables = None
        self._end_condition = EndCondition(None, None)
        self._open_inputs.release_program()
        self._exit_handlers.finish_steps()
        self._library_writers.release_program()

    def run_first_step(self) -> None:
        """Run step 0, which every process runs before it loads a piece."""
        advance = getattr(self._advance, "__wrapped__", self._advance)
        swap_check = SwapCheck(advance, self._state)
        self.run_step()
        use_system_entropy()
        swap_check.verify()
        self._open_inputs.finish_setup()
        self._library_writers.finish_setup()
        record_origins(self._state, self._origins)
        self._signatures = encode_signatures(self._origins)
        self._late_entries = LateEntries(advance, self._state, self._origins)
        if self._initial_digest is not None:
            self._first_step = FirstStep(self._initial_digest, self.compute_digest())
        self._end_condition.is_ended(self.step)
        self._process.finish_setup()
        self._exit_handlers.start_steps()
        self._interruptions.note_boundary()

    def track_variables(self) -> OutsideVariables:
        """Call after step 0. From then on, pieces have the variables that steps have changed."""
        self.variables = OutsideVariables(
            getattr(self._advance, "__wrapped__", self._advance),
            self._state,
            self._origins,
            self.output.path,
            lambda text: self._link.send(messages.VariablesNoticed(text)),
            is_strict=Check.VARIABLES not in self.specification.ignored_checks,
        )
        self._late_imports = LateImports(
            self.variables, self._endpoint, self._process, self.output.path, self._state
        )
        return self.variables

    def run_step(self) -> None:
        """Run one step. A load request ends it early, and the state is then invalid."""
        link, step, start_time = self._link, self.step, time.monotonic_ns()
        link.is_in_step = True
        if step == 1 and self.variables is not None:
            self.variables.are_unchanged = False
        try:
            self._endpoint.begin_step(step)
            self._advance(self._state, step)
            if link.load_request is None:
                self._end_step()
        except BaseException:
            # The interruption may have become any exception on its way through the program.
            if link.load_request is None:
                raise
        link.is_in_step = False
        self._interruptions.finish_unwinding()
        if step and link.load_request is None:
            record_step_time(self._words, start_time)
            if step & (step - 1) == 0:  # Refuse an unsupported value long before a checkpoint.
                self.encode_state()

    def run_measured_step(self) -> None:
        """Run one step, and publish the number of bytes that a shadow would need for it."""
        sizes: list[int] = []
        self._endpoint.start_recording(lambda data: sizes.append(len(data)))
        self.run_step()
        self._endpoint.stop_recording()
        self._words[LOG_BYTES] = sum(sizes)

    def run_recorded_step(self, write: Callable[[Payload], None]) -> None:
        """Run one step, and pass its receive log to `write`."""
        self._endpoint.start_recording(write)
        self.run_step()
        self._endpoint.stop_recording()

    def replay_isolated_step(self, step: int, log: memoryview) -> None:
        """Run `step` from its receive log in a replica, which has no agent and no file monitor."""
        self._endpoint.start_replay(LogReader(log).read_into)
        self._endpoint.begin_step(step)
        self._advance(self._state, step)
        self._flow_control.end_step(step)
        self._endpoint.end_step()
        self._endpoint.creations.end_step(step)
        self._endpoint.stop_replay()
        if self.variables is not None:
            self.variables.end_step(step)
        self._end_condition.is_ended(step + 1)

    def compute_key_digests(self, stride: int = 1) -> dict[str, int]:
        """Hash the values of the state's keys as they are now."""
        self._native_handlers.check_node_signal()
        recent_children.wait_for_signal()
        return compute_key_digests(self._state, stride)

    def encode_state(self, placements: Placements | None = None) -> EncodedState:
        """Describe the state as it is now."""
        return encode_state(self._state, self._origins, placements)

    def compute_digest(self) -> str:
        """Hash the state as it is now."""
        return self.encode_state().compute_digest()

    def create_piece(
        self, checkpoint_id: str, state: EncodedState | None = None, digest_stride: int = 1
    ) -> PieceWriter:
        """Describe the state, the output directory and the unfinished line."""
        self._native_handlers.check_node_signal()
        encoded_state = state or self.encode_state()
        self._check_outside_variables(encoded_state)
        reject_output_path(encoded_state.header, self.specification.job_id, "the state")
        self._wait_for_writers()
        self.files.keep_files()
        variables = self.variables.save(encoded_state.arrays) if self.variables else None
        process = self._process.save()
        self.output.check_open_files()
        self._library_writers.check_writers()
        self.collect_child_searches()
        return PieceWriter(
            self.get_label(checkpoint_id),
            self.step,
            self.output.snapshot(),
            encoded_state,
            self.marker.partial_line,
            save_global_generators(),
            self._first_step,
            self._endpoint.creations.save(self.specification.job_id, self.specification.launch_id),
            self._signatures,
            self.files.save(),
            tuple(self._searches.patterns),
            self.environment.save(),
            self._open_inputs.save(),
            variables,
            digest_stride,
            self._flow_control.barrier_step,
            process,
            self._end_condition.get_result(self.step),
            self._origins.constants.describe_identities(
                encoded_state.records, encoded_state.immutables, encoded_state.dtypes
            ),
            self._late_imports.save() if self._late_imports else b"",
            self._origins.constants.describe_identities(
                (),
                variables.immutables if variables else (),
                variables.dtypes if variables else (),
                [*encoded_state.immutables, *encoded_state.dtypes] if variables else (),
            ),
        )

    def get_label(self, checkpoint_id: str) -> PieceLabel:
        """Return the label of this rank's piece."""
        return PieceLabel(self.specification.job_id, checkpoint_id, self.specification.rank)

    def open_piece(self, request: messages.LoadRequest, buffer: memoryview) -> PieceReader:
        """Verify a piece's digest and label."""
        return open_piece(self.specification, request, buffer)

    def restore(self, piece: PieceReader) -> None:
        """Become the piece. Raise `CorruptDataError` if output data of it has no valid copy."""
        is_accepted = Check.UPGRADE in self.specification.ignored_checks or self._is_imported(piece)
        if self.variables is not None and not (piece.variables or is_accepted):
            raise IncompletePieceError(
                "the job would resume from a checkpoint of the first release, which has only "
                "`state`. The output is wrong if steps change any other variable or read on in an "
                "open file: those would start again from their values after step 0"
            )
        is_change_fatal = Check.ENVIRONMENT not in self.specification.ignored_checks
        self.environment.restore(piece.header.environment, is_change_fatal)
        self.files.restore(piece.header.files, piece.header.step)
        self._compare_first_step(piece.header.first_step)
        if self._late_entries is not None:
            self._late_entries.check_swaps()
        self._wait_for_writers()
        self.marker.abort_step(self.step)
        restore_output(self.specification, self._link, OutputSection(piece.output))
        if self.replay_imports(piece):  # They may have printed, and written files.
            self._undo_output(piece)
        self.restore_values(piece)
        if self._is_imported(piece) and (source_result := piece.header.until_result) is not None:
            result = self._end_condition.decide_at_import(piece.header.step, source_result)
            self._undo_output(piece)
            self.restore_values(piece)
            self._end_condition.restore_result(piece.header.step, result)
        for pattern in piece.header.searches:
            self._searches.add_pattern(pattern)
        self._words[STEP] = self.step = piece.header.step
        self.marker.restore_partial_line(piece.header.partial_line)
        self._interruptions.note_boundary()

    def _is_imported(self, piece: PieceReader) -> bool:
        return (
            piece.header.step == self.specification.imported_step
            and parse_epoch(piece.header.label.checkpoint_id)[:2] == NO_BALLOT
        )

    def _undo_output(self, piece: PieceReader) -> None:
        self.files.restore(piece.header.files, piece.header.step)
        self._wait_for_writers()
        self.marker.abort_step(self.step)
        restore_output(self.specification, self._link, OutputSection(piece.output))

    def replay_imports(self, piece: PieceReader) -> bool:
        """Import the modules that steps had imported. Return whether this process lacked any."""
        if self._late_imports is None or not piece.variables:
            return False
        if records := self._late_imports.list_missing_imports(piece.header.imports):
            self._late_imports.replay(
                records,
                piece.variables,
                lambda: self._load_state_before_imports(piece),
                is_restart=piece.header.step == self.specification.imported_step,
            )
        return bool(records)

    def _load_state_before_imports(self, piece: PieceReader) -> None:
        try:
            restore_state(self._state, piece.state, self._origins, piece.header.identities)
        except ProgramError:  # It needs a class that an import defines, or a communicator.
            if type(self._state) is dict:
                self._state |= read_state(piece.state) | self._state

    def restore_values(self, piece: PieceReader) -> None:
        """Restore what is in this process's memory. This needs no agent and no file monitor."""
        creations = self._endpoint.creations
        is_import = piece.header.step == self.specification.imported_step and self.step == 1
        signatures = piece.header.signatures if is_import else b""

        def load_state() -> None:
            creations.begin_restore(piece.header.communicators, self.specification.job_id)
            restore_state(self._state, piece.state, self._origins, piece.header.identities)
            creations.finish_restore(self.specification.launch_id, piece.header.step)

        self._origins.constants.restored_values.clear()
        with refuse_dropped_objects(self._state, self._origins, signatures):
            load_state()
        self._process.restore(piece.header.process)
        if self.variables is not None:
            self.variables.restore(
                piece.variables,
                load_state,
                is_import=is_import or self._is_imported(piece),
                identities=piece.header.variable_identities,
            )
        self._origins.constants.restored_values.clear()
        self._process.restore_streams(piece.header.process)
        self._end_condition.restore_result(piece.header.step, piece.header.until_result)
        self._flow_control.restore(piece.header.barrier_step)
        self._open_inputs.restore(piece.header.open_inputs, is_import=is_import)
        restore_global_generators(piece.header.global_generators)

    def check_first_step(self) -> None:
        """Raise `DivergenceError` if a restored piece came from another result of step 0."""
        if self._divergence is not None:
            raise self._divergence

    def _wait_for_writers(self) -> None:
        if self.variables is not None:
            self.variables.wait_for_threads()
        rank_pids = {words[PROCESS_ID] for words in self.group_words}
        wait_for_background_writers(self.output.path, os.getppid(), rank_pids)

    def _check_outside_variables(self, state: EncodedState) -> None:
        if self._late_entries is not None:
            self._late_entries.check_swaps(state.arrays)
        diagnosis = self._endpoint.creations.describe_assigned_comm()
        if diagnosis is not None and Check.VARIABLES not in self.specification.ignored_checks:
            raise UnsavedVariableError(f"on rank {self.specification.rank}, {diagnosis}")

    def _compare_first_step(self, original: FirstStep | None) -> None:
        own = self._first_step
        if not (own and original and self.specification.is_divergence_fatal):
            return
        if (
            own.input_digest == original.input_digest
            and own.result_digest != original.result_digest
        ):
            self._first_step = original
            self._divergence = StateMismatchError(
                f"rank {self.specification.rank} computed a different state in step 0 when another "
                "process repeated it from the same state. Either a rank uses a value outside the "
                "state that differs between runs of set-up (a seed from the clock, a process id), "
                "or the step is not deterministic (uninitialised memory, a timer, the order of "
                "ANY_SOURCE). Create such a value in set-up and keep it in the state"
            )
            # In a new launch another rank's load may name the cause, such as a changed input file.
            if self.specification.replay_bytes is not None:
                self.check_first_step()

    def _end_step(self) -> None:
        flush_c_streams()
        self._native_handlers.wrap_handler()
        self.files.end_step(self.step)
        self._flow_control.end_step(self.step)
        self._endpoint.end_step()
        self._endpoint.creations.end_step(self.step)
        if self.variables is not None:
            self.variables.end_step(self.step)
        self._link.is_in_step = False
        self.step += 1
        if self.step > 1:  # What `until` changes and prints is part of the step, in a shadow too.
            self._end_condition.is_ended(self.step)
        self.marker.end_step(self.step - 1)
        self._words[STEP] = self.step


def _do_nothing(state: Any, step: int) -> None:
    pass
