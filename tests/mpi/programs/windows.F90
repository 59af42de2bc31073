! Writes the results of one-sided calls, generalized requests and intercommunicators.
#ifdef USE_MPI_F08
#define MODULE mpi_f08
#define HANDLE(kind) type(kind)
#define STATUS type(MPI_Status) :: status
#define TAG status%MPI_TAG
#else
#define MODULE mpi
#define HANDLE(kind) integer
#define STATUS integer :: status(MPI_STATUS_SIZE)
#define TAG status(MPI_TAG)
#endif
module callbacks
  use MODULE
contains
  subroutine query(extra_state, status, error)
    integer(MPI_ADDRESS_KIND) :: extra_state
    STATUS
    integer :: error
    TAG = int(extra_state)
    error = 0
  end subroutine
  subroutine release(extra_state, error)
    integer(MPI_ADDRESS_KIND) :: extra_state
    integer :: error
    write (10, *) 'release', extra_state
    error = 0
  end subroutine
  subroutine cancel(extra_state, is_complete, error)
    integer(MPI_ADDRESS_KIND) :: extra_state
    logical :: is_complete
    integer :: error
    write (10, *) 'cancel', is_complete
    error = 0
  end subroutine
end module

program windows
  use callbacks
  use iso_c_binding
  implicit none
  HANDLE(MPI_Win) :: window
  HANDLE(MPI_Comm) :: inter, merged
  HANDLE(MPI_Request) :: request
  STATUS
  integer(MPI_ADDRESS_KIND) :: size = 16, zero = 0, one = 1, value
  integer, pointer :: memory(:)
  integer, asynchronous :: sent(2), received(2), earlier
  integer :: rank, unit, error
  logical :: is_set
  type(c_ptr) :: base

  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  open (10, file='result.'//char(48 + rank))
  call MPI_Win_allocate(size, 4, MPI_INFO_NULL, MPI_COMM_WORLD, base, window, error)
  call c_f_pointer(base, memory, [4])
  memory = 10*rank
  sent = [1, 2] + rank
  call MPI_Win_get_attr(window, MPI_WIN_SIZE, value, is_set, error)
  write (10, *) value, is_set
  call MPI_Win_fence(0, window, error)
  call MPI_Accumulate(sent, 2, MPI_INTEGER, 1 - rank, one, 2, MPI_INTEGER, MPI_SUM, window, error)
  call MPI_Win_fence(MPI_MODE_NOSUCCEED, window, error)
  write (10, *) memory
  call MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1 - rank, 0, window, error)
  call MPI_Get(received, 2, MPI_INTEGER, 1 - rank, one, 2, MPI_INTEGER, window, error)
  call MPI_Fetch_and_op(rank, earlier, MPI_INTEGER, 1 - rank, zero, MPI_NO_OP, window, error)
  call MPI_Win_unlock(1 - rank, window, error)
  write (10, *) received, earlier
  call MPI_Win_free(window, error)

  call MPI_Win_allocate_shared(size, 4, MPI_INFO_NULL, MPI_COMM_WORLD, base, window, error)
  call MPI_Win_shared_query(window, 1 - rank, value, unit, base, error)
  write (10, *) value, unit
  call MPI_Win_free(window, error)

  call MPI_Grequest_start(query, release, cancel, size, request, error)
  call MPI_Cancel(request, error)
  call MPI_Grequest_complete(request, error)
  call MPI_Wait(request, status, error)
  write (10, *) TAG

  call MPI_Intercomm_create(MPI_COMM_SELF, 0, MPI_COMM_WORLD, 1 - rank, 3, inter, error)
  call MPI_Bcast(sent, 2, MPI_INTEGER, merge(MPI_ROOT, 0, rank == 1), inter, error)
  call MPI_Intercomm_merge(inter, rank == 0, merged, error)
  call MPI_Comm_rank(merged, rank, error)
  write (10, *) sent, rank
  close (10)
  call MPI_Finalize(error)
end program
