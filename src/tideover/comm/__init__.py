"""Communication between ranks: transports, matching, collectives, replay and the mpi4py API."""
