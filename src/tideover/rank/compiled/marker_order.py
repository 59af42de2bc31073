"""Serves a model in which a rank reaches its marker only after another has passed its own.

Such a rank cannot stay stopped in its marker. Its files are copied there, and it runs on until all
ranks have printed theirs. The copy then has the run directory's path until the model is released,
so a checkpoint and a new launch both get the files of the marker.
"""

import time

from tideover.errors import ProgramError
from tideover.rank.compiled.link import DriverLink
from tideover.rank.compiled.marker_model import MarkerModel
from tideover.rank.compiled.run_directory import RunDirectoryCopy

ARRIVAL_TIMEOUT_SECONDS = 3.0
MISSING_MARKER_TIMEOUT_SECONDS = 10.0


class MarkerOrder:
    """`is_ordered` is decided by all ranks together, at the first marker of each launch."""

    def __init__(self, link: DriverLink, copy: RunDirectoryCopy) -> None:
        self.is_ordered = False
        self._link, self._copy = link, copy

    def wait_for_ranks(self, model: MarkerModel, marker_count: int, *, may_refuse: bool) -> None:
        """Call at the launch's marker number `marker_count`, from 1. The model is stopped again.

        With `may_refuse`, raise `ProgramError` if another rank evidently prints no marker.
        """
        link = self._link
        if marker_count == 1:
            self.is_ordered = not link.try_fence("marker-order", ARRIVAL_TIMEOUT_SECONDS)
        if not self.is_ordered:
            return
        model.wait_for_child_writes()
        self._copy.update()
        model.check_still_waiting()
        results: list[dict[str, str] | None] = []
        link.enter_fence(f"marker-{marker_count}", {}, results.append)
        model.release()
        link.wait_until(lambda: bool(results or model.boundary or model.has_ended))
        if not results and may_refuse and model.boundary:
            # This rank is a whole interval ahead. An uncoupled rank gets as long again.
            seconds = MISSING_MARKER_TIMEOUT_SECONDS + time.monotonic() - model.start_time
            if not link.wait_with_timeout(lambda: bool(results), seconds):
                raise ProgramError(
                    f"this rank has printed two restart markers, and {seconds:.0f} s later another "
                    "rank has printed none; no checkpoint is saved unless all ranks print the "
                    "--restart-marker. If that rank is only slower, resume with --ignore-divergence"
                )
        link.wait_until(lambda: bool(results) or model.has_failed)
        model.suspend()
        self._copy.exchange()
