"""What a rank does at step boundaries to find hidden state: its rehearsals and its digests."""

from tideover.rank.agent_link import AgentLink
from tideover.rank.rehearsal.rehearsal import ReceiveLog, Rehearsal
from tideover.rank.shared_words import NO_LIMIT
from tideover.rank.step_digests import StepDigests
from tideover.rank.stepper import Stepper


class RestoreChecks:
    """Lets the step loop test one number per step.

    Attributes:
        due_step: `pass_boundary` must be called before this step and every later one.
        log: If not None, the next step's receive log must be appended to it.
    """

    def __init__(self, link: AgentLink, stepper: Stepper) -> None:
        self.due_step = NO_LIMIT
        self.log: ReceiveLog | None = None
        self.digests = StepDigests(link, stepper)
        self._link, self._stepper = link, stepper
        self._rehearsal: Rehearsal | None = None

    def start(self) -> None:
        """Call after step 0."""
        self._rehearsal = Rehearsal(self._link, self._stepper, self._stepper.track_variables())
        self._schedule()

    def follow_checkpoint(
        self, checkpoint_id: str, stride: int, *, is_restored: bool = False
    ) -> None:
        """Call after a capture or a restore."""
        if self._rehearsal is not None:
            self.digests.start(checkpoint_id, stride, is_restored=is_restored)
            self._schedule()

    def pass_boundary(self, *, is_final: bool, is_forwarding: bool) -> None:
        """Call after a live step. Forwarding delays a rehearsal, which needs the same log."""
        if self._stepper.step >= self.digests.due_step:
            self.digests.send_digest(is_final=is_final)
        if self._rehearsal is not None and self._rehearsal.is_active and not is_forwarding:
            self._rehearsal.pass_boundary(is_final=is_final)
        self._schedule()

    def interrupt(self) -> None:
        """Call before a load or a wave."""
        if self._rehearsal is not None:
            self._rehearsal.cancel()
            self._schedule()

    def stop(self) -> None:
        """Drop the references to the program's objects."""
        self.interrupt()
        self._rehearsal = None

    def _schedule(self) -> None:
        rehearsal = self._rehearsal
        self.log = rehearsal.log if rehearsal else None
        self.due_step = 0 if rehearsal and rehearsal.is_active else self.digests.due_step
