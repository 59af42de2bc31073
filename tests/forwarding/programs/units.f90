! A model with no restart code that keeps Fortran units open, and asks the runtime about them.
! With OpenMP it has idle threads in each MPI call, with a generator and a rounding mode of their own.
! It passes a gate every 5 steps.
program units
  use ieee_arithmetic
  use mpi
  use omp_lib
  implicit none
  integer, parameter :: cell_count = 1000
  real(8) :: cells(cell_count), rate, total, noise, running_mean
  integer :: rank, error, step, index, history, records, forcing, scratch, found_unit
  logical :: is_open
  type(ieee_round_type) :: rounding
  character(32) :: text, history_name
  namelist /settings/ rate

  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  open (newunit=forcing, file="model.nml")
  read (forcing, settings)
  write (history_name, "(a, i0)") "history.", rank
  open (newunit=history, file=history_name)
  write (text, "(a, i0)") "records.", rank
  open (newunit=records, file=text, access="direct", recl=8)
  open (newunit=scratch, status="scratch", form="unformatted")
  call random_init(repeatable=.true., image_distinct=.false.)
  cells = rank
  running_mean = 0
  write (scratch) cells
  call random_number(noise) ! The threads get their streams in the order of their first calls.
  !$omp parallel
  if (omp_get_thread_num() > 0) call ieee_set_rounding_mode(ieee_up)
  !$omp end parallel

  do step = 1, 24
    if (mod(step, 5) == 0) call pass_gate()
    rewind (scratch)
    read (scratch) cells
    !$omp parallel do private(noise)
    do index = 1, cell_count
      call random_number(noise)
      cells(index) = cells(index) + rate * sin(cells(index) + noise * index)
    end do
    rewind (scratch)
    write (scratch) cells
    call MPI_Allreduce(sum(cells), total, 1, MPI_DOUBLE_PRECISION, MPI_SUM, MPI_COMM_WORLD, error)
    running_mean = running_mean + (total - running_mean) / step
    inquire (file=history_name, opened=is_open, number=found_unit)
    write (history, *) step, running_mean, is_open, found_unit == history
    write (records, rec=mod(step, 7) + 1) total
    if (rank == 0) print *, step, total
  end do
  !$omp parallel
  if (omp_get_thread_num() > 0) then
    call ieee_get_rounding_mode(rounding)
    if (rounding /= ieee_up) error stop "a thread has lost its rounding mode"
  end if
  !$omp end parallel
  call MPI_Finalize(error)
end program
