"""The ranks of one instance, as a hash chain over the states of all groups.

In every iteration each group sends its state to every other group, or in a large job to six, so a
piece of another cut, group or generation changes all later states. One more iteration follows
`job.run`. A freeze can stop the ranks at any instant, with messages in flight.
"""

from tests.simulation.files import FileServer
from tests.simulation.invariants import require
from tests.simulation.rank_links import RankLinks
from tests.simulation.shadows import Shadow
from tests.simulation.workload import Bundle, Image, compute_next_state, list_stencil_groups
from tideover.protocol import events, history, instructions
from tideover.protocol.messages import CaptureSummary, Failure, Position, Progress
from tideover.protocol.steps import NO_LIMIT, Stage, encode_step, get_stage, get_step

GROUP_BYTES = 1_000_000
BLOCKED_SECONDS = 0.5
FREEZE_SECONDS = 0.004
LAST_ROUND_SHARE = 0.1  # Of a load, which remains when the fetch has ended.
# For how long a freeze and a pause of links wait for a file call, and how often they look.
FREEZE_TIMEOUT_SECONDS, PAUSE_TIMEOUT_SECONDS, CALL_POLL_SECONDS = 5.0, 1.0, 0.05
RETURN_WORD = encode_step(Stage.RETURNED, 0)


class Instance:
    """Executes the instructions, as a sandbox and its agent do.

    Attributes:
        attempt: The last generation that the instance has run in, or its id before the first.
        position: The checkpoint whose state it has while it is held.
        is_hung: Its computation never ends. No checkpoint holds that, nor `next_send_defect`.
    """

    def __init__(self, host, order, launch_id):
        self._host = host
        self._world = world = host.world
        self.id, self.group = order.instance_id, order.group
        self.stencil_groups = list_stencil_groups(world.parameters.group_count, order.group)
        self.image, self.links = Image(order.group), RankLinks(self, host)
        self.shadow, self.files = Shadow(self, host), FileServer(self, host, self._continue)
        self.attempt, self.position = self.id, launch_id
        self.is_alive = self.is_held = True
        self.is_hung = self.is_loading = self.is_waiting_for_store = False
        self.next_send_defect = self._omitted_message = None
        self.obstructed_until = self._blocked_at = self._paused_at = 0.0
        self._limit, self._cut_id, self._frozen_at, self._position = NO_LIMIT, None, None, None
        self._is_paused = self._may_return = self._is_approaching = False
        self._computing_since = self._load_order = None
        self._early_load = (None, 0.0)
        # Raising one of these cancels the timers of the program, of a cut, or of a load.
        self._serials = dict.fromkeys(("program", "cut", "load"), 0)
        self._report(events.InstanceReady(self.id))

    @property
    def step(self):
        return self.image.iteration

    @property
    def generation(self):
        return self.links.generation

    @property
    def is_stopped(self):
        return self.is_held or self._is_paused or self._frozen_at is not None

    @property
    def is_stopping(self):
        return self.is_stopped or bool(self.links.paused_groups)

    @property
    def is_working(self):
        is_running = self.is_alive and not (self.is_stopped or self.is_hung)
        return is_running and self.image.point in ("exchange", "compute")

    def execute(self, order):
        if isinstance(order, instructions.ShadowInstruction):
            self.shadow.execute(order)
            return
        self._suspend()
        match order:
            case instructions.SetLimit():
                is_at_boundary = self.is_held and self.image.point in ("boundary", "unlaunched")
                self._cut_id = order.cut_id
                self._limit = order.limit or self.image.word + (not is_at_boundary)
                self._report(events.LimitSet(self.id, order.cut_id, self._limit))
            case instructions.AwaitBoundary():
                require(order.limit >= self._limit, f"{self.id} may have passed {order.limit}")
                self._limit, self._is_approaching = order.limit, True
            case instructions.Freeze():
                require(not self.is_held, f"{self.id} must freeze while it is held")
                self._is_approaching = False
                self.files.leave_hold()
                self._start_freeze(order.call_timeout_seconds)
            case instructions.PauseLinks():
                require(not self.is_held, f"{self.id} must pause its links while it is held")
                self._cut_id, self.links.paused_groups = order.cut_id, order.groups
                self._paused_at = self._world.now
                self._call_later("cut", self._world.draw(FREEZE_SECONDS), self._report_pause)
            case instructions.Capture():
                is_frozen = self.image.point == "exited" if order.is_output else self._position
                require(is_frozen, f"P1: {self.id} must capture ranks that are not frozen")
                if order.is_hold:
                    self.files.enter_hold(order.checkpoint_id)
                seconds = self._world.scenario.capture_seconds
                self._call_later("cut", self._world.draw(seconds), self._finish_capture, order)
            case instructions.EndCut():
                limit = self._limit if order.keeps_limit else NO_LIMIT
                self._end_cut(order.is_held)
                self._limit = limit
                if not order.is_held:
                    self.files.leave_hold()
            case instructions.SetPaused():
                self._is_paused = order.is_paused
            case instructions.SetReturnAllowed():
                self._may_return = order.is_allowed
            case instructions.Load():
                self._load(order)
            case instructions.PrepareLoad():
                require(self.is_held, f"{self.id} must prepare a load while it runs")
                self.position = None
            case instructions.StartEarlyLoad():
                require(self.is_held and not self.is_loading, f"{self.id} must load, but is busy")
                require(self.shadow.base_id is None, f"{self.id} must load as a shadow")
                self.position, self._early_load = None, (order.load, self._world.now)
            case instructions.CancelPull():
                self._host.cancel_pull(self.id)
            case instructions.Resume():
                self.resume(order.generation)
        self._run()

    def resume(self, generation):
        require(self.is_held and not self.is_loading, f"{self.id} must resume, but is not held")
        self._world.invariants.check_resume(self, generation)
        self.links.attach(generation)
        self.files.leave_hold()
        self.attempt, self.is_held, self.position = generation, False, None
        self.links.read_sockets()
        if self.image.point == "exited":
            self._report(events.EndReached(self.id))

    def fail(self, kind):
        """The agent keeps the ranks' connections open."""
        self._host.deliver(events.InstanceFailed(self.id, Failure(kind, f"injected {kind}")))
        self.is_alive = False

    def stop(self, is_silent=False):
        if not is_silent:
            self.links.detach()
        self.is_alive = False

    def receive(self, group, iteration, state):
        """The supervisor reads for frozen ranks."""
        self.image.inbox[iteration, group] = state
        self.image.received_counts[group] += 1
        if group in self.links.paused_groups:
            self._report_pause()
        if self._position is not None:
            self._finish_freeze()
        elif self.image.point == "exchange" and self.is_alive and not self.is_stopped:
            self._finish_exchange()

    def get_progress(self):
        image, first_rank = self.image, self.group * self._world.parameters.group_size
        is_live = self.generation is not None and image.point != "exited"
        is_waiting = is_live and self._is_at_limit()
        is_blocked = image.point == "exchange" and self._world.now >= self._blocked_at
        is_blocked = is_blocked and self.files.has_appended
        is_busy = is_live and not (is_waiting or is_blocked or self.is_waiting_for_store)
        is_stalled = not is_busy or self._position is not None
        scenario = self._world.scenario
        return Progress(
            self.id,
            get_step(image.word),
            get_stage(image.word),
            busy_ranks=(first_rank,) if is_busy else (),
            blocked_calls=("allreduce",) if is_live and is_blocked else (),
            block_count=image.iteration if is_blocked else 0,
            is_at_limit=is_waiting and (self._may_return or image.word < RETURN_WORD),
            is_stopped=self.is_stopped,
            is_awaited=self.is_loading and not self.is_waiting_for_store,
            traffic=self.links.measure_traffic() if is_stalled else None,
            is_computing=is_busy and not self.is_hung,
            step_count=None if scenario.is_open_ended else scenario.step_count,
            lag_seconds=self.shadow.get_lag(),
            is_waiting_for_store=self.files.is_waiting_for_store,
        )

    def _call_later(self, kind, delay, callback, *arguments):
        self._host.call_later(delay, self._call, kind, self._serials[kind], callback, arguments)

    def _call(self, kind, serial, callback, arguments):
        if self.is_alive and serial == self._serials[kind]:
            callback(*arguments)

    def _report(self, event):
        self._call_later("load", 0.0, self._host.deliver, event)

    def _end_cut(self, is_held):
        self._serials["cut"] += 1
        self._limit, self._cut_id, self._frozen_at, self._position = NO_LIMIT, None, None, None
        self.is_held, self._is_approaching, self.links.paused_groups = is_held, False, ()

    def _is_at_limit(self):
        limit = min(self._limit, NO_LIMIT if self._may_return else RETURN_WORD)
        return self.image.point in ("boundary", "unlaunched") and self.image.word >= limit

    def _start_freeze(self, call_timeout_seconds):
        if call_timeout_seconds and self.image.point == "compute" and not self.is_stopped:
            seconds = min(call_timeout_seconds, self.image.remaining_seconds)
            self._call_later("cut", seconds, self._freeze_in_call)
            return
        self._frozen_at = self._world.now
        self._call_later("cut", self._world.draw(FREEZE_SECONDS), self._finish_freeze)
        if call_timeout_seconds is not None:
            self.shadow.end_log()

    def _freeze_in_call(self):
        self._suspend()
        self._start_freeze(0.0)

    def _finish_freeze(self):
        image, has_exited = self.image, self.image.point == "exited"
        words = () if has_exited else (image.word,) if self._is_at_limit() else None
        obstacle = "injected obstacle" if self._world.now < self.obstructed_until else None
        cause = None
        if self.files.is_in_call or self.files.is_leaving_hold:
            if self._world.now < self._frozen_at + FREEZE_TIMEOUT_SECONDS:
                self._call_later("cut", CALL_POLL_SECONDS, self._finish_freeze)
                return
            obstacle = "a thread did not stop"
            cause = "store" if self.files.is_waiting_for_store else "peer"
        self._position = Position(
            image.word, words, has_exited, obstacle, self.links.compute_balance(), cause
        )
        self._report(events.Frozen(self.id, self._cut_id, self._position))

    def _report_pause(self):
        obstacle = "injected obstacle" if self._world.now < self.obstructed_until else None
        if self.files.is_in_call:
            if self._world.now < self._paused_at + PAUSE_TIMEOUT_SECONDS:
                self._call_later("cut", CALL_POLL_SECONDS, self._report_pause)
                return
            obstacle = "a file call did not end"
        self._report(
            events.LinksPaused(self.id, self._cut_id, self.links.compute_balance(), obstacle)
        )

    def _finish_capture(self, order):
        """The snapshot has what has arrived until now, as that of a file server has."""
        self.image.capture_seconds[order.checkpoint_id] = self.image.work_seconds
        bundle = Bundle(order.checkpoint_id, self.group, order.step, self.image.create_copy())
        self._world.invariants.check_capture(bundle, self._host.routes, self.generation)
        if order.is_hold:
            self.is_held, self.position = True, order.checkpoint_id
        seconds = self._world.scenario.capture_seconds
        summary = CaptureSummary(order.checkpoint_id, order.step, GROUP_BYTES, seconds)
        self._host.finish_capture(events.CaptureDone(self.id, order.cut_id, summary), bundle)

    def _load(self, order):
        key, host = (order.checkpoint_id, self.group), self._host
        require(
            order.source or key in host.cache, f"{self.id} must load {key}, which is not cached"
        )
        require(self.shadow.base_id is None, f"{self.id} must load while it runs as a shadow")
        has_predicted = self.shadow.has_predicted
        self.shadow.log_id, self.shadow.has_predicted = None, False
        self._serials["load"] += 1
        self._end_cut(is_held=True)
        self.links.detach()
        self.files.reset(order.checkpoint_id)
        self.is_loading, self.position, self._load_order = True, None, order
        if order.source is None:
            self._start_restore(host.cache[key], key in host.corrupt_keys)
        else:
            host.start_pull(self.id, order.source, key, has_predicted, self._finish_pull)

    def _finish_pull(self, bundle):
        if bundle is not None:
            self._start_restore(bundle, False)
        elif self.is_alive:
            self.is_loading = False
            self._report(events.LoadFailed(self.id, "source", "the pull has failed"))

    def _start_restore(self, bundle, is_corrupt):
        if not self._host.is_sandbox_stuck:
            scenario = self._world.scenario
            seconds = self._world.draw(scenario.load_seconds or scenario.capture_seconds)
            (load, start_time), self._early_load = self._early_load, (None, 0.0)
            if load == self._load_order:
                seconds = max(LAST_ROUND_SHARE * seconds, start_time + seconds - self._world.now)
            self._call_later("load", seconds, self._finish_load, bundle, is_corrupt)

    def _wait_for_store(self, kind, callback, *arguments):
        """Return whether `callback` must be repeated, because output files need the store."""
        is_reachable = self._world.store.is_reachable(self._host)
        self.is_waiting_for_store = self._world.scenario.has_output_files and not is_reachable
        if self.is_waiting_for_store:
            self._call_later(kind, 0.4, callback, *arguments)
        return self.is_waiting_for_store

    def _finish_load(self, bundle, is_corrupt):
        if self._wait_for_store("load", self._finish_load, bundle, is_corrupt):
            return
        self.is_loading = False
        if bundle.checkpoint_id in self._world.invariants.unusable_ids:
            self._host.deliver(events.LoadFailed(self.id, "output", "injected corruption"))
        elif is_corrupt:
            self._host.deliver(events.LoadFailed(self.id, "bundle", "injected corruption"))
        elif self._is_address_refused(bundle):
            self._host.deliver(events.LoadFailed(self.id, "address", "the address is in use"))
        else:
            interrupted_word, self.image = self.image.word, bundle.image.create_copy()
            self.position, self.is_hung, self._omitted_message = bundle.checkpoint_id, False, None
            self._host.deliver(
                events.LoadDone(self.id, bundle.step, interrupted_word, bundle.digest)
            )

    def _is_address_refused(self, bundle):
        if not self._world.scenario.has_host_address or bundle.image.point == "unlaunched":
            return False
        instances = (
            item for host in self._world.hosts.values() for item in host.instances.values()
        )
        is_in_use = any(
            item is not self and item.is_alive and item.group == self.group for item in instances
        )
        return self._load_order.is_precopy or (self._load_order.is_standby and is_in_use)

    def _suspend(self):
        """Cancel the program's timers. `_run` sets them again."""
        self._serials["program"] += 1
        if self._computing_since is not None:
            image, self._computing_since, start_time = self.image, None, self._computing_since
            seconds = min(image.remaining_seconds, self._world.now - start_time)
            image.remaining_seconds -= seconds
            image.work_seconds += seconds
            self._world.invariants.check_risk(self)

    def _continue(self):
        self._suspend()
        self._run()

    def _run(self):
        image, scenario = self.image, self._world.scenario
        if self.is_stopped or self.files.is_leaving_hold:
            return
        if image.point == "exited" or self._is_at_limit():
            if image.point == "boundary" and image.word >= RETURN_WORD:
                self._report(events.ReturnReached(self.id))
            if self._is_approaching:
                self._report(events.BoundaryReached(self.id, self._cut_id))
            return
        if image.point == "unlaunched":
            image.point, image.remaining_seconds = "setup", self._world.draw(scenario.setup_seconds)
            image.word = encode_step(Stage.SETUP, 0) if scenario.boundary_stride else 0
        elif image.point == "boundary":
            if image.word >= RETURN_WORD:
                self._world.invariants.check_return()
            self._begin_exchange()
        if image.point == "exchange" and not self.files.has_appended:
            self.files.start_append()
        elif image.point == "exchange":
            self._send_messages()
            self._finish_exchange()
        else:
            self._compute()

    def _begin_exchange(self):
        image = self.image
        image.point, self._blocked_at = "exchange", self._world.now + BLOCKED_SECONDS
        image.inbox[image.iteration, self.group] = image.state
        peers = (group for group in self.stencil_groups if group != self.group)
        image.outbox += [(group, image.iteration, image.state) for group in peers]

    def _send_messages(self):
        for message in list(self.image.outbox):
            defect, self.next_send_defect = self.next_send_defect, None
            if defect is not None:
                self._world.failed_attempts.add(self.attempt)
            if defect == "omitted":
                self._omitted_message = message
            if message == self._omitted_message:
                continue
            if self.links.send(message[0], message[1:], is_lost=defect == "lost"):
                self.image.outbox.remove(message)
                self.image.sent_counts[message[0]] += 1
        if any(message != self._omitted_message for message in self.image.outbox):
            self._call_later("program", self._world.draw(0.1), self._run)

    def _finish_exchange(self):
        image = self.image
        keys = [(image.iteration, group) for group in self.stencil_groups]
        is_sent = not image.outbox and self.files.has_appended and not self.files.is_leaving_hold
        if is_sent and all(key in image.inbox for key in keys):
            image.point = "compute"
            image.remaining_seconds = self._world.draw(
                self._world.get_step_seconds(image.iteration)
            )
            self._serials["program"] += 1
            self._compute()

    def _compute(self):
        self._computing_since = self._world.now
        self._call_later("program", self.image.remaining_seconds, self._finish_computation)

    def _finish_computation(self):
        if self.is_hung:
            return
        self._suspend()
        image, world, stride = self.image, self._world, self._world.scenario.boundary_stride
        if image.point == "setup":
            self._begin_exchange()
        elif image.iteration < world.step_count:
            self._finish_iteration()
            if stride and image.iteration == world.step_count:
                image.point, image.word = "boundary", encode_step(Stage.RETURNED, image.iteration)
            elif stride and image.iteration % stride == 0:
                image.point, image.word = "boundary", encode_step(Stage.STEPS, image.iteration)
            else:
                self._begin_exchange()
            if self.group == 0:
                step, seconds = get_step(image.word), world.scenario.step_seconds
                self._host.record(history.StepReached(self.id, 0, step, seconds))
        elif self._wait_for_store("program", self._finish_computation):
            return
        else:
            self._finish_iteration()
            image.point = "exited"
            self._host.deliver(events.EndReached(self.id))
        self._run()

    def _finish_iteration(self):
        image = self.image
        states = tuple(image.inbox.pop((image.iteration, group)) for group in self.stencil_groups)
        self._world.invariants.check_states(self, states)
        image.iteration, image.state = image.iteration + 1, compute_next_state(self.group, states)
        self._world.highest_step = max(self._world.highest_step, image.iteration)
