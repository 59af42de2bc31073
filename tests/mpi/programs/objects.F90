! Writes what Fortran gets for strings, attributes, callbacks, indices and array sections.
#ifdef USE_MPI_F08
#define HANDLE(kind) type(kind)
#define MODULE mpi_f08
#else
#define HANDLE(kind) integer
#define MODULE mpi
#endif
module callbacks
  use MODULE
  implicit none
  integer, parameter :: unit = 11
contains
  subroutine copy_value(comm, keyval, extra_state, value, copy, flag, error)
    HANDLE(MPI_Comm) :: comm
    integer :: keyval, error
    integer(MPI_ADDRESS_KIND) :: extra_state, value, copy
    logical :: flag
    write (unit, *) 'copy', comm == MPI_COMM_WORLD, extra_state, value
    copy = value + extra_state
    flag = .true.
    error = MPI_SUCCESS
  end subroutine

  subroutine delete_value(comm, keyval, value, extra_state, error)
    HANDLE(MPI_Comm) :: comm
    integer :: keyval, error
    integer(MPI_ADDRESS_KIND) :: extra_state, value
    write (unit, *) 'delete', extra_state, value
    error = MPI_SUCCESS
  end subroutine

  subroutine handle_error(comm, code)
    HANDLE(MPI_Comm) :: comm
    integer :: code, error_class, error
    call MPI_Error_class(code, error_class, error)
    write (unit, *) 'handler', comm == MPI_COMM_WORLD, error_class == MPI_ERR_RANK
  end subroutine
end module

program objects
  use callbacks
  implicit none
  HANDLE(MPI_Comm) :: comm
  HANDLE(MPI_File) :: file
  HANDLE(MPI_Info) :: info
  HANDLE(MPI_Errhandler) :: handler
  HANDLE(MPI_Datatype) :: types(2)
  HANDLE(MPI_Request) :: requests(3)
  integer :: error, rank, keyval, default_keyval, length, count, indices(3), values(4, 3), sums(4, 3)
  integer(MPI_ADDRESS_KIND) :: value
  logical :: flag
  character(len=MPI_MAX_OBJECT_NAME) :: name
  character(len=12) :: text

  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  write (text, '(a, i0)') 'result.', rank
  open (unit, file=text)

  call MPI_Info_create(info, error)
  call MPI_Info_set(info, ' key  ', ' two words ', error)
  call MPI_Info_get(info, 'key', 12, text, flag, error)
  call MPI_Info_get_valuelen(info, 'key', length, flag, error)
  write (unit, *) '[', text, ']', flag, length
  call MPI_Info_free(info, error)
  call MPI_Type_get_name(MPI_REAL8, name, length, error)
  write (unit, *) trim(name), length, info == MPI_INFO_NULL

  call MPI_Comm_create_keyval(copy_value, delete_value, keyval, 5_MPI_ADDRESS_KIND, error)
  call MPI_Comm_create_keyval(MPI_COMM_DUP_FN, MPI_COMM_NULL_DELETE_FN, default_keyval, 0_MPI_ADDRESS_KIND, error)
  call MPI_Comm_set_attr(MPI_COMM_WORLD, keyval, 2_MPI_ADDRESS_KIND**40, error)
  call MPI_Comm_set_attr(MPI_COMM_WORLD, default_keyval, -3_MPI_ADDRESS_KIND, error)
  call MPI_Comm_dup(MPI_COMM_WORLD, comm, error)
  call MPI_Comm_get_attr(comm, default_keyval, value, flag, error)
  write (unit, *) value, flag
  call MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_IO, value, flag, error)
  write (unit, *) value, flag
  call MPI_Comm_free(comm, error)
  call MPI_Comm_delete_attr(MPI_COMM_WORLD, keyval, error)

  values = reshape([(10 * rank + count, count=1, 12)], [4, 3])
  requests = MPI_REQUEST_NULL
  call MPI_Irecv(count, 1, MPI_INTEGER, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, requests(3), error)
  call MPI_Send(rank, 1, MPI_INTEGER, 1 - rank, 0, MPI_COMM_WORLD, error)
  call MPI_Waitsome(3, requests, length, indices, MPI_STATUSES_IGNORE, error)
#ifndef USE_MPI_F08
  write (unit, *) length, indices(1)
#endif
  types = MPI_INTEGER
  sums = 0
  call MPI_Alltoallw(values, [1, 1], [0, 4], types, sums, [1, 1], [8, 0], types, MPI_COMM_WORLD, error)
  call MPI_Sizeof(values(1, 1), length, error)
  write (unit, *) sums, length
  if (MPI_SUBARRAYS_SUPPORTED) then
    call MPI_Irecv(sums(1, :), 3, MPI_INTEGER, 1 - rank, 1, MPI_COMM_WORLD, requests(1), error)
    call MPI_Isend(values(2, :), 3, MPI_INTEGER, 1 - rank, 1, MPI_COMM_WORLD, requests(2), error)
    call MPI_Waitall(2, requests, MPI_STATUSES_IGNORE, error)
    write (unit, *) sums
  end if

  call MPI_File_open(MPI_COMM_WORLD, 'values  ', MPI_MODE_CREATE + MPI_MODE_RDWR, MPI_INFO_NULL, file, error)
  call MPI_File_set_view(file, 4_MPI_OFFSET_KIND, MPI_INTEGER, MPI_INTEGER, 'native', MPI_INFO_NULL, error)
  call MPI_File_write_at_all(file, 6_MPI_OFFSET_KIND * rank, values, 6, MPI_INTEGER, MPI_STATUS_IGNORE, error)
  call MPI_Barrier(MPI_COMM_WORLD, error)
  call MPI_File_read_all(file, sums, 12, MPI_INTEGER, MPI_STATUS_IGNORE, error)
  call MPI_File_close(file, error)
  inquire (file='values', size=length)
  write (unit, *) sums, length, file == MPI_FILE_NULL

  call MPI_Comm_create_errhandler(handle_error, handler, error)
  call MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler, error)
  call MPI_Send(rank, 1, MPI_INTEGER, 7, 0, MPI_COMM_WORLD, error)
  close (unit)
  call MPI_Finalize(error)
end program
