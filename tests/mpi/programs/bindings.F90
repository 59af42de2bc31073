! Uses what differs between MPI's bindings, and writes the results to the file result.RANK.
! -DUSE_MPI and -DUSE_MPI_F08 select a module instead of mpif.h.
#ifdef USE_MPI_F08
#define HANDLE(name) type(name)
#define STATUS(name, count) type(MPI_Status) :: name(count)
#define FIRST(statuses) statuses(1)
#define FIELD(statuses, field) statuses(1)%field
#define ERROR
#else
#define HANDLE(name) integer
#define STATUS(name, count) integer :: name(MPI_STATUS_SIZE, count)
#define FIRST(statuses) statuses(:, 1)
#define FIELD(statuses, field) statuses(field, 1)
#define ERROR , error
#endif

module library
#if defined(USE_MPI_F08)
  use mpi_f08
#elif defined(USE_MPI)
  use mpi
#else
  include 'mpif.h'
#endif
contains
  subroutine subtract(left, right, count, datatype)
#ifdef USE_MPI_F08
    use iso_c_binding
    type(c_ptr), value :: left, right
    real(8), pointer :: a(:), b(:)
#else
    real(8) :: left(*), right(*)
#endif
    integer :: count
    HANDLE(MPI_Datatype) :: datatype
    if (datatype /= MPI_DOUBLE_PRECISION) stop 3
#ifdef USE_MPI_F08
    call c_f_pointer(left, a, [count])
    call c_f_pointer(right, b, [count])
    b = 2 * a - b
#else
    right(:count) = 2 * left(:count) - right(:count)
#endif
  end subroutine
end module

program bindings
  use library
  use iso_c_binding
  implicit none
  HANDLE(MPI_Comm) :: grid, half, graph
  HANDLE(MPI_Datatype) :: block, record
  HANDLE(MPI_Op) :: subtraction
  HANDLE(MPI_Request) :: requests(3)
  STATUS(statuses, 3)
  integer :: error, rank, rank_count, left, right, index, count, length, dims(1), coords(1), indices(3)
  integer(MPI_ADDRESS_KIND) :: addresses(2), tag_bound
  logical :: flag, periods(1)
  real(8), asynchronous :: field(6, 5), received(6, 5)
  real(8) :: attached(100)
  type(c_ptr) :: detached
  real(8) :: pair(2), best(2)
  character(MPI_MAX_OBJECT_NAME) :: name
  character(MPI_MAX_PROCESSOR_NAME) :: host

  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank ERROR)
  call MPI_Comm_size(MPI_COMM_WORLD, rank_count, error)
  write (name, '("result.", i0)') rank
  open (10, file=name)
  call MPI_Initialized(flag ERROR)
  write (10, *) error, flag, MPI_Wtime() >= 0, MPI_Wtick() > 0
  field = reshape([(index + 100 * rank, index = 1, 30)], shape(field))
  received = 0

  dims = rank_count
  call MPI_Cart_create(MPI_COMM_WORLD, 1, dims, [.false.], .false., grid ERROR)
  call MPI_Cart_shift(grid, 0, 1, left, right ERROR)
  call MPI_Cart_get(grid, 1, dims, periods, coords ERROR)
  call MPI_Comm_split(grid, merge(0, MPI_UNDEFINED, rank > 0), 0, half ERROR)
  write (10, *) left == MPI_PROC_NULL, right == MPI_PROC_NULL, dims, periods, coords, half == MPI_COMM_NULL
  call MPI_Comm_set_name(grid, 'the grid  ' ERROR)
  call MPI_Type_create_subarray(2, [6, 5], [2, 3], [1, 1], MPI_ORDER_FORTRAN, MPI_REAL8, block ERROR)
  call MPI_Type_commit(block ERROR)
  call MPI_Get_address(received(1, 5), addresses(1) ERROR)
  call MPI_Get_address(received(4, 5), addresses(2) ERROR)
  call MPI_Type_create_struct(2, [1, 2], addresses, [MPI_REAL8, MPI_REAL8], record ERROR)
  call MPI_Type_commit(record ERROR)
  call MPI_Op_create(subtract, .false., subtraction ERROR)
  call MPI_Barrier(grid ERROR)

  call MPI_Comm_get_name(grid, name, length ERROR)
  write (10, *) trim(name), length, MPI_Aint_diff(addresses(2), addresses(1))
  call MPI_Get_processor_name(host, length ERROR)
  call MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_TAG_UB, tag_bound, flag ERROR)
  write (10, *) len_trim(host) == length, flag, tag_bound >= 32767

  requests = MPI_REQUEST_NULL
  call MPI_Irecv(received, 1, block, modulo(rank - 1, rank_count), MPI_ANY_TAG, grid, requests(2) ERROR)
  call MPI_Send(field, 5, MPI_REAL8, modulo(rank + 1, rank_count), 9, grid ERROR)
  call MPI_Waitany(3, requests, index, FIRST(statuses) ERROR)
  call MPI_Get_count(FIRST(statuses), MPI_REAL8, count ERROR)
  write (10, *) index, count, FIELD(statuses, MPI_SOURCE), FIELD(statuses, MPI_TAG)
  call MPI_Isend(field, 3, MPI_REAL8, right, 1, grid, requests(3) ERROR)
  call MPI_Recv(MPI_BOTTOM, 1, record, left, 1, grid, MPI_STATUS_IGNORE ERROR)
  call MPI_Waitsome(3, requests, count, indices, MPI_STATUSES_IGNORE ERROR)
  write (10, *) count, indices(1), requests(3) == MPI_REQUEST_NULL, received

  ! Array sections with gaps. MPICH's mpi_f08 passes their descriptors.
  call MPI_Sendrecv(field(2, :), 5, MPI_REAL8, right, 2, received(6:1:-2, 2:3), 6, MPI_REAL8, left, 2, grid, MPI_STATUS_IGNORE ERROR)
  call MPI_Bcast(field(3:4, 2:4), 6, MPI_REAL8, rank_count - 1, grid ERROR)
  write (10, *) field, received

  call MPI_Allreduce(MPI_IN_PLACE, field, 4, MPI_REAL8, MPI_SUM, grid ERROR)
  call MPI_Allreduce(field(1, 2), received, 4, MPI_DOUBLE_PRECISION, subtraction, grid ERROR)
  pair = [modulo(rank, 2), 10 - rank]
  call MPI_Allreduce(pair, best, 1, MPI_2DOUBLE_PRECISION, MPI_MAXLOC, grid ERROR)
  call MPI_Allreduce([rank == 1], periods, 1, MPI_LOGICAL, MPI_LOR, grid ERROR)
  write (10, *) field(:, 1), best, periods
  write (10, '(a)') 'begin order'
  write (10, *) received(:, 1)
  write (10, '(a)') 'end order'

  call MPI_Dist_graph_create_adjacent(MPI_COMM_WORLD, 1, [modulo(rank - 1, rank_count)], MPI_UNWEIGHTED, &
    1, [modulo(rank + 1, rank_count)], MPI_UNWEIGHTED, MPI_INFO_NULL, .false., graph ERROR)
  call MPI_Dist_graph_neighbors_count(graph, index, count, flag ERROR)
  call MPI_Neighbor_alltoallv(field, [3], [7], MPI_REAL8, received, [3], [7], MPI_REAL8, graph ERROR)
  write (10, *) index, count, flag, received(:, 2)
  call MPI_Buffer_attach(attached, 8 * size(attached) ERROR)
#ifdef USE_MPI_F08
  call MPI_Buffer_detach(detached, count)
#else
  call MPI_Buffer_detach(attached, count, error)
#endif
  write (10, *) count

  call MPI_Type_free(block ERROR)
  call MPI_Comm_free(grid ERROR)
  write (10, *) block == MPI_DATATYPE_NULL, grid == MPI_COMM_NULL
  call MPI_Finalize(error)
end program
