"""An endpoint, and the MPI objects that were created on it."""

from tideover.rank.mpi.barriers import BarrierExchange
from tideover.rank.mpi.creations import CreationRegistry
from tideover.transport.endpoint import Endpoint, Host


class MpiEndpoint(Endpoint):
    """Create it before the program starts, so that `creations` sees every object of set-up."""

    def __init__(self, rank: int, size: int, group_size: int, host: Host) -> None:
        super().__init__(rank, size, group_size, host)
        self.creations = CreationRegistry()
        self.barrier_exchange: BarrierExchange | None = None
