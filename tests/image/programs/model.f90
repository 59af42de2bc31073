! Buffered formatted output, a direct-access scratch file, the random generator and OpenMP.
program model
  implicit none
  integer, parameter :: cell_count = 200000
  real(8), allocatable :: field(:), noise(:)
  real(8) :: total
  integer :: step, cell, seed_size
  allocate (field(cell_count), noise(cell_count))
  call random_seed(size=seed_size)
  call random_seed(put=[(cell, cell=1, seed_size)])
  open (10, file='history.txt')
  open (11, status='scratch', access='direct', recl=8)
  field = 0
  do step = 1, 6
    read (*, *)
    call random_number(noise)
    !$omp parallel do num_threads(2)
    do cell = 1, cell_count
      field(cell) = sin(field(cell) + noise(cell))
    end do
    write (10, *) sum(field)
    write (11, rec=step) maxval(field - noise)
  end do
  rewind (10)
  do step = 1, 6
    read (10, *) total
    read (11, rec=step) field(1)
    print *, total, field(1)
  end do
end program
