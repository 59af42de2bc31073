"""Derives the settings of a group's sandbox from the node's."""

import os
from pathlib import Path

from tideover.agent.context import NodeContext
from tideover.agent.sandboxes.step_limit import LIMIT_OFFSET, get_step_offset
from tideover.agent.settings import NodeSettings
from tideover.agent.startup.cpu_features import VIRTUAL_KEY
from tideover.agent.startup.rank_environment import THREAD_COUNT_VARIABLES
from tideover.filesystem.settings import FileServerSettings
from tideover.sandbox.environment import create_rank_environment
from tideover.supervisor.messages import GroupSettings


def create_group_settings(
    context: NodeContext, group: int, mount_directory: Path, files: FileServerSettings
) -> GroupSettings:
    """`mount_directory` need not exist."""
    program, parameters = context.settings.program, context.settings.parameters
    ranks = parameters.list_ranks(group)
    environment = create_rank_environment(os.environ, program.passed_variables)
    return GroupSettings(
        job_id=context.job_id,
        group=group,
        group_size=parameters.group_size,
        rank_count=parameters.rank_count,
        commands=tuple(program.select_command(rank, parameters.rank_count) for rank in ranks),
        pre_command=program.pre_command,
        post_command=program.post_command,
        environment={os.fsencode(name): os.fsencode(value) for name, value in environment.items()},
        stdin_path=None if context.settings.has_piped_stdin else program.stdin_path or os.devnull,
        may_reset_connections=program.may_reset_connections,
        mount_directory=str(mount_directory),
        limit_offset=LIMIT_OFFSET,
        step_offsets=tuple(map(get_step_offset, range(len(ranks)))),
        reduction_order=context.settings.reduction_order,
        virtual_cpu_level=context.settings.cpu_features.get(VIRTUAL_KEY),
        may_bind=_may_bind(context.settings),
        files=files,
    )


def _may_bind(settings: NodeSettings) -> bool:
    is_threaded = any(
        (os.environ | command.variables).get(name, "1") != "1"
        for command in settings.program.list_commands()
        for name in THREAD_COUNT_VARIABLES
    )
    has_cpus = settings.machine_rank_count <= len(os.sched_getaffinity(0))
    return settings.may_bind and has_cpus and not is_threaded
