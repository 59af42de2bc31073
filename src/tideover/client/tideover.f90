! The Fortran 2008 client of `tideover run --exec`. Compile it with the model; nothing else is linked.
!
! Every rank calls the same procedures with the same steps, from one thread. Without tideover they
! do nothing. rank/compiled/client_model.py describes the messages.
module tideover
  use, intrinsic :: iso_c_binding, only: c_char, c_int, c_null_ptr, c_ptr, c_size_t
  use, intrinsic :: iso_fortran_env, only: int32, int64, output_unit
  implicit none
  private
  public :: tideover_get_restart_directory, tideover_begin_checkpoint, tideover_end_checkpoint

  ! Call after each step, with the number of completed steps and with no message in flight.
  ! True if the restart files are to be written now, in `directory`.
  interface tideover_begin_checkpoint
    module procedure begin_checkpoint_32, begin_checkpoint_64
  end interface

  interface
    integer(c_size_t) function write_bytes(descriptor, bytes, byte_count) bind(c, name="write")
      import
      integer(c_int), value :: descriptor
      character(kind=c_char), intent(in) :: bytes(*)
      integer(c_size_t), value :: byte_count
    end function
    integer(c_size_t) function read_bytes(descriptor, bytes, byte_count) bind(c, name="read")
      import
      integer(c_int), value :: descriptor
      character(kind=c_char), intent(out) :: bytes(*)
      integer(c_size_t), value :: byte_count
    end function
    integer(c_int) function flush_c_streams(stream) bind(c, name="fflush")
      import
      type(c_ptr), value :: stream
    end function
  end interface

contains

  ! True if this rank must read its restart files from `directory`. Otherwise `directory` is unchanged.
  logical function tideover_get_restart_directory(directory)
    character(*), intent(inout) :: directory
    tideover_get_restart_directory = call_driver("restart", directory)
  end function

  logical function begin_checkpoint_32(step, is_last, directory)
    integer(int32), intent(in) :: step
    logical, intent(in) :: is_last
    character(*), intent(inout) :: directory
    begin_checkpoint_32 = begin_checkpoint_64(int(step, int64), is_last, directory)
  end function

  logical function begin_checkpoint_64(step, is_last, directory)
    integer(int64), intent(in) :: step
    logical, intent(in) :: is_last
    character(*), intent(inout) :: directory
    character(48) :: request
    write (request, '("step ", i0, " ", i0)') step, merge(1, 0, is_last)
    begin_checkpoint_64 = call_driver(trim(request), directory)
  end function

  ! Call when the restart files are complete. Flushes the open files' units, and all stdio streams.
  subroutine tideover_end_checkpoint()
    character(4096) :: path
    integer :: unit
    logical :: is_opened
    if (flush_c_streams(c_null_ptr) /= 0) error stop "tideover: fflush failed at a checkpoint"
    is_opened = .false.
    do while (call_driver(trim(merge("flushed", "end    ", is_opened)), path))
      inquire (file=trim(path), opened=is_opened, number=unit)
      if (is_opened) flush (unit)
    end do
  end subroutine

  ! Send one request to the rank's driver. True if its reply is a path.
  logical function call_driver(request, path)
    character(*), intent(in) :: request
    character(*), intent(inout) :: path
    character(4096) :: reply
    integer(c_int) :: descriptor
    integer(c_size_t) :: byte_count
    integer :: status
    call_driver = .false.
    call get_environment_variable("TIDEOVER_CLIENT_DESCRIPTOR", reply, status=status)
    if (status /= 0) return
    read (reply, *) descriptor
    flush (output_unit)
    if (write_bytes(descriptor, request, len(request, c_size_t)) < 0) &
      error stop "tideover: the connection to the rank's driver is closed"
    byte_count = -1
    do while (byte_count < 0)  ! After a successful write, only a signal makes the read fail.
      byte_count = read_bytes(descriptor, reply, len(reply, c_size_t))
    end do
    if (byte_count == 0) error stop "tideover: the connection to the rank's driver is closed"
    call_driver = reply(1:1) == "/"
    if (.not. call_driver) return
    if (byte_count > len(path)) error stop "tideover: the directory argument is too short; use character(256)"
    path = reply(1:byte_count)
  end function

end module
