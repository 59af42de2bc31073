"""The process of a group's file server."""

import os
import resource
from typing import NoReturn

from tideover.filesystem.agent_link import AgentLink
from tideover.filesystem.device import FuseDescriptors
from tideover.filesystem.event_loop import ServerLoop
from tideover.filesystem.file_system import FileSystem
from tideover.filesystem.settings import FileServerSettings
from tideover.support.limits import limit_thread_reservations, print_failure


def run_file_server(
    settings: FileServerSettings,
    fuse_descriptors: FuseDescriptors,
    agent_descriptor: int,
    mailbox_descriptor: int,
) -> NoReturn:
    """Serve the mount until the agent closes its channel, and then end the process."""

    async def serve() -> None:
        file_system = FileSystem(settings, fuse_descriptors, mailbox_descriptor)
        link = AgentLink(settings, agent_descriptor, file_system)
        file_system.connect_storage(link)
        await link.run()

    # There can be two connections for each group.
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    limit_thread_reservations()
    try:
        ServerLoop().run_until_complete(serve())
    except BaseException as error:
        print_failure("a file server", error)
        os._exit(1)
    os._exit(0)
