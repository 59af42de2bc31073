"""The move of one group to a standby, while the group's routed instance is alive.

| Phase     | The standby                                | Timeout                         |
|-----------|--------------------------------------------|---------------------------------|
| preparing | is being started, or the job does not run  | the source's slack              |
| deferred  | leaves the link to a commit's first copies | the source's slack              |
| copying   | loads the bundle of a hold                 | the link's and the step timeout |

The takeover ends when the standby has the state of the hold, and the route changes.
"""

from dataclasses import dataclass

from tideover.protocol.messages import Route, TakeoverPhase


@dataclass
class Takeover:
    """All that the coordinator knows about one move.

    Attributes:
        target: The standby's route.
        changed_at: When the phase began.
        is_speculative: The standby is needed only if the group's suspected node is lost. It stays
            in the phase "preparing", and its failure has no effect.
    """

    target: Route
    changed_at: float
    phase: TakeoverPhase = "preparing"
    is_speculative: bool = False

    @property
    def needs_hold(self) -> bool:
        """Whether the job should hold for the standby."""
        return self.phase == "copying"

    def set_speculative(self, is_speculative: bool) -> None:
        """Note whether the group's node is only suspected."""
        self.is_speculative = is_speculative

    def enter_phase(self, phase: TakeoverPhase, now: float) -> None:
        """Change the phase, or stay in it."""
        if phase != self.phase:
            self.phase, self.changed_at = phase, now
