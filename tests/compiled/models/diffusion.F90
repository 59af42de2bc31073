! Diffuses heat around a ring of ranks. Every step has a halo exchange and a global sum.
!
!     diffusion RESTART_INTERVAL [STOP_STEP]
!
! The model reads the namelist file `model.nml`. Its restart file is overwritten in place, and its
! history file stays open and is never flushed. It runs slowly until $CONTROL_DIRECTORY/gate exists, or
! quickly until STOP_STEP, and then calls that step `final_step`. WITH_TIDEOVER adds the client.
program diffusion
  use, intrinsic :: iso_c_binding, only: c_int
  use mpi_f08
#ifdef WITH_TIDEOVER
  use tideover
#endif
  implicit none
  integer, parameter :: cell_count = 5000, final_step = 1000000
  integer :: rank, rank_count, unit, history, i, step = 0, start_step = 0, restart_interval, stop_step
  real(8) :: heat(0:cell_count + 1), diffusivity, total
  logical :: is_last
#ifdef WITH_TIDEOVER
  character(256) :: directory
#endif
  namelist /settings/ diffusivity, start_step
  interface
    subroutine usleep(microseconds) bind(c)
      import
      integer(c_int), value :: microseconds
    end subroutine
  end interface

  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Comm_size(MPI_COMM_WORLD, rank_count)
  restart_interval = get_argument(1)
  stop_step = get_argument(2)
  open (newunit=unit, file="model.nml", status="old", action="read")
  read (unit, settings)
  close (unit)
  call execute_command_line("mkdir -p RESTART")
  heat = [(1d0/(1 + mod(i*(rank + 3), 17)), i=0, cell_count + 1)]
  if (start_step > 0) call read_restart("RESTART")
  if (step /= start_step) error stop "the restart file is of another step"
#ifdef WITH_TIDEOVER
  if (tideover_get_restart_directory(directory)) call read_restart(directory)
#endif
  open (newunit=history, file=get_path(".", "history"), access="stream", position="append")
  do while (step < final_step)
    ! This write follows the marker at once, and belongs to the next step.
    write (history) real(step, 8), heat(1)
    is_last = step + 1 == stop_step
    if (stop_step == 0) is_last = poll_gate()
    call advance()
    if (rank == 0) print '("step ", i0, ": ", z16)', step, transfer(total, 0_8)
    step = merge(final_step, step + 1, is_last)
    if (is_last .or. mod(step, restart_interval) == 0) then
      call write_restart("RESTART")
      print '("rank ", i0, " wrote the restart of step ", i10)', rank, step
    end if
#ifdef WITH_TIDEOVER
    if (tideover_begin_checkpoint(step, is_last, directory)) then
      call write_restart(directory)
      call tideover_end_checkpoint()
    end if
#endif
  end do
  close (history)
  call MPI_Finalize()

contains

  integer function get_argument(index)
    integer, intent(in) :: index
    character(32) :: text
    text = "0"
    if (index <= command_argument_count()) call get_command_argument(index, text)
    read (text, *) get_argument
  end function

  function get_path(parent, name) result(path)
    character(*), intent(in) :: parent, name
    character(4096) :: path
    write (path, '(a, "/", a, ".", i0)') trim(parent), name, rank
  end function

  subroutine write_restart(parent)
    character(*), intent(in) :: parent
    open (newunit=unit, file=get_path(parent, "restart"), form="unformatted")
    write (unit) step, heat
    close (unit)
  end subroutine

  subroutine read_restart(parent)
    character(*), intent(in) :: parent
    open (newunit=unit, file=get_path(parent, "restart"), form="unformatted", status="old")
    read (unit) step, heat
    close (unit)
  end subroutine

  ! Records the step outside the working directory, and returns whether it is the last one.
  logical function poll_gate() result(is_open)
    character(4096) :: control_directory
    call get_environment_variable("CONTROL_DIRECTORY", control_directory)
    open (newunit=unit, file=get_path(control_directory, "trace"), position="append")
    write (unit, '(i0, " ", i0)') getpid(), step
    close (unit)
    call usleep(20000)
    inquire (file=trim(control_directory)//"/gate", exist=is_open)
    call MPI_Bcast(is_open, 1, MPI_LOGICAL, 0, MPI_COMM_WORLD)
  end function

  subroutine advance()
    integer :: left, right
    left = mod(rank + rank_count - 1, rank_count)
    right = mod(rank + 1, rank_count)
    call MPI_Sendrecv(heat(cell_count), 1, MPI_REAL8, right, 0, heat(0), 1, MPI_REAL8, left, 0, &
                      MPI_COMM_WORLD, MPI_STATUS_IGNORE)
    call MPI_Sendrecv(heat(1), 1, MPI_REAL8, left, 1, heat(cell_count + 1), 1, MPI_REAL8, right, 1, &
                      MPI_COMM_WORLD, MPI_STATUS_IGNORE)
    heat(1:cell_count) = heat(1:cell_count) &
                         + diffusivity*(heat(:cell_count - 1) - 2*heat(1:cell_count) + heat(2:))
    call MPI_Allreduce(sum(heat(1:cell_count)**2), total, 1, MPI_REAL8, MPI_SUM, MPI_COMM_WORLD)
    heat(1) = heat(1) + 100/total
  end subroutine

end program
