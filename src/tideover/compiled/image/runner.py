"""Runs a rank's model from one boundary to the next, and turns it into a piece and back."""

import contextlib
import time
from collections.abc import Iterator, Sequence
from functools import partial
from pathlib import Path

import numpy as np

from tideover.checks import Check
from tideover.compiled.calls.channel import ModelExitError
from tideover.compiled.calls.library import OTHER_MODES, select_client
from tideover.compiled.image.affinity import CoreBinding
from tideover.compiled.image.boundaries import BoundaryTimeout, choose_distance
from tideover.compiled.image.foreign_files import ForeignFileCheck
from tideover.compiled.image.format import ImageIndex, ProcessImage, decode_section, encode_index
from tideover.compiled.image.launch_inputs import LaunchInputs, resolve_links
from tideover.compiled.image.model import Capture, Launch, Model, prepare_restore
from tideover.compiled.image.outside_files import OutsideFiles
from tideover.compiled.image.working_directory import SharedWorkingDirectory, WorkingDirectory
from tideover.errors import ProgramError
from tideover.output.manifest import OutputSection
from tideover.rank.agent_link import AgentLink
from tideover.rank.compiled.inputs import InputState
from tideover.rank.compiled.settings import ModelSettings
from tideover.rank.compiled.verification_schedule import VerificationSchedule
from tideover.rank.files.watch import FileWatch
from tideover.rank.messages import RankSpecification
from tideover.rank.mpi import api
from tideover.rank.mpi.install import install_mpi4py
from tideover.rank.piece import PieceLabel, PieceReader, PieceWriter
from tideover.rank.shared_words import STEP, STEP_STRIDE, record_step_time
from tideover.rank.standard_output import StepMarker

# The first checkpoint may be minutes away. After these run times a rank tests whether an image
# could hold what set-up has created.
_CHECK_SECONDS = (10, 60)


class ImageSection:
    """The state section of a piece. The pages go straight from the model to the buffer."""

    def __init__(self, index: ImageIndex, capture: Capture | None) -> None:
        self._capture = capture
        self._trailer = encode_index(index)
        self.byte_count = (capture.page_bytes if capture else 0) + len(self._trailer)

    def write_to(self, buffer: memoryview) -> None:
        """Write the section to the start of `buffer`."""
        page_bytes = self.byte_count - len(self._trailer)
        if self._capture:
            self._capture.read_pages(buffer[:page_bytes])
        buffer[page_bytes : self.byte_count] = self._trailer


class ImageRunner:
    """The model starts in step 0, so a replacement, which loads a piece, repeats no set-up.

    Attributes:
        step: The number of collectives of all ranks that the model has completed.
        is_final: The model has exited on all ranks.
        model: Its process, if there is one.
    """

    def __init__(
        self,
        specification: RankSpecification,
        command: Sequence[str],
        settings: ModelSettings,
        link: AgentLink,
        marker: StepMarker,
        watch: FileWatch,
    ) -> None:
        self.step, self.is_final = 0, False
        self.model: Model | None = None
        self._specification = specification
        self._link = link
        self._words = link.words
        self._marker = marker
        self._watch = watch
        self._timeout = BoundaryTimeout(link, settings.boundary_timeout_seconds)
        outside_files = OutsideFiles(watch, specification.ignored_files)
        self._inputs = LaunchInputs(specification, settings, command[0], outside_files.is_exempt)
        self._binding = CoreBinding(specification)
        self._world = world = install_mpi4py(link.endpoint)
        self._launch = Launch(
            command,
            select_client(command[0]),
            world,
            self._handle_collective,
            settings.boundary_timeout_seconds / 2,
            self._inputs.open_stdin,
            outside_files,
            settings.shared_directory is not None,
            specification.image_key,
            Check.ENVIRONMENT not in specification.ignored_checks,
        )
        self._verification = VerificationSchedule(specification.rank)
        self._is_shared = settings.shared_directory is not None
        # In a shared directory, a rank other than 0 learns where its files are only in a step.
        self._deferred_image: tuple[ProcessImage, memoryview] | None = None
        self._directory = (
            SharedWorkingDirectory(specification, settings, link, world)
            if self._is_shared
            else WorkingDirectory(specification, settings, link)
        )
        self._foreign_files = ForeignFileCheck(world, self._directory)
        self._has_other_directories = world.size > 1 and not self._is_shared
        watch.start(
            b"",
            may_filter=Check.FILES not in specification.ignored_checks,
            run_directories=self._directory.list_roots(),
            tracked_directories=self._directory.list_names(),
        )
        watch.end_step(0)  # A model has no set-up that a second process repeats beside it.
        watch.begin_launch()

    def advance(self) -> None:
        """Run the model to a boundary, or to its exit."""
        endpoint, first_step, start_ns = self._link.endpoint, self.step, time.monotonic_ns()
        endpoint.begin_step(first_step)
        if not first_step:
            self._directory.prepare_start()
        model = self._directory.enter(self._prepare_model)
        self._binding.bind(model.pid)
        has_obstacle = partial(model.obstacles.has_obstacle, is_first=not first_step)
        # The runs that `verify` compares need the same boundaries.
        stride, min_seconds = choose_distance(first_step, is_timed=not self._verification.is_active)
        self._timeout.start()
        try:
            is_running = model.server.serve_calls(stride, has_obstacle, min_seconds)
        finally:
            seconds = self._timeout.stop()
        self._inputs.check_stdin(model.pid)
        if not is_running:
            self._finish_model(model)
            if not first_step:
                model.obstacles.check_exit()
        elif self._is_shared:
            model.flush_files()
        modes = model.server.float_mode.fingerprint
        agreed = np.array([not self._foreign_files.has_accesses, modes or 2**62, -modes])
        self._world.Allreduce(api.IN_PLACE, agreed, api.MIN)
        if agreed[1] < -agreed[2]:
            raise ProgramError(
                "the ranks call reductions under different rounding or flush-to-zero modes, so an "
                f"MPI library would give them different results. Use one mode. {OTHER_MODES}"
            )
        self.is_final = not is_running
        if not agreed[0]:
            self._foreign_files.compare_accesses()
        endpoint.end_step()
        self._words[STEP_STRIDE] = self.step - first_step
        if first_step:
            record_step_time(self._words, start_ns)
        if is_running:
            run_seconds = self._timeout.run_seconds
            is_check_due = any(
                run_seconds - seconds < item <= run_seconds for item in _CHECK_SECONDS
            )
            self._run_trials(model, is_first=not first_step, is_check_due=is_check_due)

    @contextlib.contextmanager
    def create_piece(self, checkpoint_id: str) -> Iterator[PieceWriter]:
        """Describe the process, its files and the unfinished line. The piece is valid inside."""
        specification = self._specification
        with self._capture_model() as capture:
            inputs, output = self._directory.snapshot()
            image = capture.image if capture else None
            run_seconds = self._timeout.run_seconds
            index = ImageIndex(image, tuple(inputs), self.is_final, run_seconds, inputs)
            yield PieceWriter(
                PieceLabel(specification.job_id, checkpoint_id, specification.rank),
                self.step,
                output,
                ImageSection(index, capture),
                self._marker.partial_line,
                files=self._watch.save(),
            )

    def discard(self) -> None:
        """End the model and its step, before a load."""
        self.kill_model()
        self.is_final, self._deferred_image = False, None
        self._link.endpoint.detach()
        self._marker.abort_step(self.step)

    def restore(self, piece: PieceReader) -> None:
        """Raise `CorruptDataError` if output data of `piece` has no valid copy."""
        index, pages = decode_section(piece.state)
        self._watch.restore(piece.header.files, piece.header.step + 1)
        inputs = dict.fromkeys(index.input_names, InputState()) | index.input_states
        self._directory.restore(OutputSection(piece.output), inputs)
        if index.process and self._directory.is_model_directory:
            self._restore_model(index.process, pages, self._directory.path)
        elif index.process:
            self._deferred_image = index.process, memoryview(bytes(pages))
        self._watch.raise_violation()
        self._watch.take_accesses()
        self._foreign_files.reset()
        self._words[STEP] = self.step = piece.header.step
        self.is_final = index.is_final
        self._timeout.run_seconds = index.run_seconds
        self._marker.restore_partial_line(piece.header.partial_line)

    def finish(self) -> None:
        """Leave only the files that are to be published."""
        self._directory.finish()

    def explain_exit(self) -> str:
        """Return what the model's last step missed, as the end of a message."""
        try:
            missed_names = self._check_accesses()
        except ProgramError as error:
            return f", and {error}"
        if not missed_names:
            return ""
        return (
            f". It did not find {', '.join(map(repr, missed_names[:5]))}. Its working directory "
            "has only the files of --input, and those of other ranks only with --shared-directory"
        )

    def kill_model(self) -> None:
        """End the model's process, if there is one."""
        if self.model is not None:
            self.model.kill()
            self.model = None

    def _prepare_model(self, directory: Path) -> Model:
        if self.model is not None:
            self.model.move(directory)
            return self.model
        if self._deferred_image is not None:
            (image, pages), self._deferred_image = self._deferred_image, None
            return self._restore_model(image, pages, directory)
        self.model = Model(self._launch, directory)
        self.model.start()
        return self.model

    def _restore_model(self, image: ProcessImage, pages: memoryview, directory: Path) -> Model:
        prepare_restore(image)
        self.model = Model(self._launch, directory, is_restored=True)
        self.model.restore(image, pages)
        return self.model

    def _capture_model(self) -> contextlib.AbstractContextManager[Capture | None]:
        if self._deferred_image is not None:
            image, pages = self._deferred_image
            return contextlib.nullcontext(Capture(image, len(pages), partial(_copy, pages)))
        return self.model.capture() if self.model else contextlib.nullcontext()

    def _run_trials(self, model: Model, *, is_first: bool, is_check_due: bool) -> None:
        """Continue from the first boundary in a restored process, so that an obstacle shows now."""
        self._verification.record_boundary(self.step)
        if self._verification.is_end(self.step):
            self.kill_model()
            self.is_final = True
        elif is_first or self._verification.is_restart(self.step):
            with model.capture() as capture:
                section = ImageSection(ImageIndex(capture.image), capture)
                buffer = memoryview(bytearray(section.byte_count))
                section.write_to(buffer)
            self.kill_model()
            index, pages = decode_section(buffer)
            self._restore_model(index.process or capture.image, pages, model.directory)
            self._watch.take_accesses()
        elif is_check_due:
            with model.capture():
                pass

    def _finish_model(self, model: Model) -> None:
        if model.wait_for_exit():
            raise ModelExitError
        model.wait_for_child_writes()
        self._end_step()
        self.kill_model()

    def _handle_collective(self) -> None:
        if not self._verification.is_active:  # There the stride may be what delays a boundary.
            self._timeout.record_collective()
        self._end_step()

    def _end_step(self) -> None:
        self._check_accesses()
        self._watch.end_step(self.step)
        self._marker.end_step(self.step)
        self._words[STEP] = self.step = self.step + 1

    def _check_accesses(self) -> list[str]:
        """Return the paths that the model has looked for in vain since the last call."""
        accesses = self._watch.take_accesses()
        if not accesses or self.model is None:
            return []
        accesses = resolve_links(accesses, self.model.directory)
        missed_names = self._inputs.find_missed_names(accesses, self.model.directory)
        if self._has_other_directories:
            self._foreign_files.add_accesses(accesses, missed_names, self.step)
        return missed_names


def _copy(source: memoryview, target: memoryview) -> None:
    target[:] = source
