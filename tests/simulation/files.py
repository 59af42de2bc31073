"""One instance's file server. Each group has an append-only file, which the group before it writes.

An iteration starts with the append of its number, so a repeated or a lost one shows in the file.
"""

from tests.simulation.invariants import require
from tideover.protocol.hold_fence import HoldFence

MAX_UNSTORED_LINES = 4
CONFIRMATION_SECONDS = 0.02
POLL_SECONDS = 0.1
STALL_TIMEOUTS = 2


class FileServer:
    """Appends for the ranks, serves the peer's appends, and uploads the lines.

    Attributes:
        is_in_call: The ranks cannot be stopped, since an append may have taken effect.
        is_leaving_hold: The server has yet to confirm that, and the ranks wait.
    """

    def __init__(self, instance, host, continue_ranks):
        self._instance, self._host, self._world = instance, host, host.world
        self._continue_ranks = continue_ranks
        self._is_enabled = self._world.scenario.has_shared_files
        self._serial, self._home = 0, None
        self.reset(None)

    def reset(self, checkpoint_id):
        """Replace the server for a load of `checkpoint_id`."""
        self._serial += 1
        self.is_in_call = self.is_leaving_hold = self._is_held = False
        self._fence, self._unstored_count, self._waited_at = HoldFence(), 0, None
        self._is_uploading = False
        if checkpoint_id is not None:
            self.enter_hold(checkpoint_id)

    @property
    def is_waiting_for_store(self):
        return self._waited_at is not None and self._world.now - self._waited_at < 2 * POLL_SECONDS

    @property
    def has_appended(self):
        image = self._instance.image
        return not self._is_enabled or image.appended_count > image.iteration

    def enter_hold(self, checkpoint_id):
        self._fence.set_hold(checkpoint_id)
        self._is_held = self._is_enabled

    def leave_hold(self):
        if self._is_held:
            self._is_held, self.is_leaving_hold = False, True
            self._call_later(self._world.draw(CONFIRMATION_SECONDS), self._confirm_leaving)

    def start_append(self):
        """Send the present iteration's line, unless that is under way."""
        instance, world = self._instance, self._world
        if self.is_in_call or instance.links.paused_groups:
            return
        group = (instance.group + 1) % world.parameters.group_count
        if (home := instance if group == instance.group else instance.links.connect(group)) is None:
            self._call_later(POLL_SECONDS, self._continue_ranks)
            return
        self.is_in_call, self._home = True, home.files
        self._send_frame(home.files, home.files._serve_append, self, instance.image.iteration)

    def _confirm_leaving(self):
        self._fence.set_hold(None)
        self.is_leaving_hold = False
        self._continue_ranks()

    def _call_later(self, delay, callback, *arguments):
        self._host.call_later(delay, self._call, self._serial, callback, arguments)

    def _call(self, serial, callback, arguments):
        if serial == self._serial and self._instance.is_alive:
            callback(*arguments)

    def _send_frame(self, receiver, handle, *arguments):
        world, generation = self._world, self._instance.generation
        deadline = world.now + STALL_TIMEOUTS * world.parameters.failure_timeout_seconds
        frame = (self, generation, self._fence.left_mark, deadline, handle, arguments)
        receiver._call_later(world.draw(world.scenario.wire_seconds), receiver._receive, *frame)
        if receiver is not self:
            self._call_later(deadline - world.now, self._check_link, receiver, generation)

    def _check_link(self, peer, generation):
        """A peer that has been lost leaves the frame unacknowledged."""
        is_awaited = self.is_in_call and peer is self._home
        if is_awaited and not self._instance.links.can_reach(peer._host):
            self._instance.links.report_failure(peer._host.id, generation, peer._instance.id)

    def _receive(self, sender, generation, mark, deadline, handle, arguments):
        links = self._instance.links
        if generation is None or generation != links.generation:
            return
        is_reachable = sender is self or links.can_reach(sender._host)
        if is_reachable and not self._fence.blocks_frame(mark):
            handle(*arguments)
        elif is_reachable or self._world.now < deadline:
            frame = (sender, generation, mark, deadline, handle, arguments)
            self._call_later(POLL_SECONDS, self._receive, *frame)
        else:
            sender._instance.links.report_failure(self._host.id, generation, self._instance.id)

    def _serve_append(self, writer, line):
        instance = self._instance
        if self._unstored_count < MAX_UNSTORED_LINES:
            lines = instance.image.file_lines
            require(
                line == len(lines),
                f"P3: {instance.id} appends line {line} to a file of {len(lines)} lines",
            )
            lines.append(line)
            self._unstored_count += 1
            self._start_upload()
            self._send_frame(writer, writer._finish_append, True)
            return
        self._waited_at = self._world.now
        if instance.is_stopping and self._world.scenario.can_refuse_calls:
            self._send_frame(writer, writer._finish_append, False)
        else:
            self._call_later(POLL_SECONDS, self._repeat_append, instance.generation, writer, line)

    def _repeat_append(self, generation, writer, line):
        if generation == self._instance.generation:
            self._serve_append(writer, line)

    def _finish_append(self, is_done):
        """A refused call is restarted, so it leaves no trace."""
        self.is_in_call = False
        self._instance.image.appended_count += is_done
        if not is_done:
            self._waited_at = self._world.now
        self._call_later(0.0 if is_done else POLL_SECONDS, self._continue_ranks)

    def _start_upload(self):
        if not self._is_uploading:
            self._is_uploading = True
            self._call_later(POLL_SECONDS, self._upload_lines)

    def _upload_lines(self):
        self._is_uploading = False
        if self._world.store.is_reachable(self._host) and not self._host.read_only_count:
            self._unstored_count = 0
        else:
            self._start_upload()
