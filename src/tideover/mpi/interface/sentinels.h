/* The variables whose addresses are Fortran's MPI_IN_PLACE and the like.

   Every Fortran object that uses a common block has its own copy of it, and the loader selects one
   in each scope. The including file defines IS_MPICH and IS_OPEN_MPI. */
#define EXPORT __attribute__((visibility("default")))

enum { IN_PLACE_SENTINEL, BOTTOM_SENTINEL, STATUS_SENTINEL, UNWEIGHTED_SENTINEL, WEIGHTS_EMPTY_SENTINEL, SENTINEL_KIND_COUNT };

/* FOR_EACH_SENTINEL(X) has X(kind, symbol, offset in bytes) for each. */
#if IS_OPEN_MPI
EXPORT int mpi_fortran_bottom_, mpi_fortran_in_place_, mpi_fortran_status_ignore_[6],
    mpi_fortran_statuses_ignore_[6], mpi_fortran_unweighted_, mpi_fortran_weights_empty_,
    mpi_fortran_errcodes_ignore_;
EXPORT char mpi_fortran_argv_null_, mpi_fortran_argvs_null_;
#define FOR_EACH_SENTINEL(X) \
    X(IN_PLACE_SENTINEL, mpi_fortran_in_place_, 0) X(BOTTOM_SENTINEL, mpi_fortran_bottom_, 0) \
    X(STATUS_SENTINEL, mpi_fortran_status_ignore_, 0) X(STATUS_SENTINEL, mpi_fortran_statuses_ignore_, 0) \
    X(UNWEIGHTED_SENTINEL, mpi_fortran_unweighted_, 0) X(WEIGHTS_EMPTY_SENTINEL, mpi_fortran_weights_empty_, 0)
#elif IS_MPICH
/* The symbols of a module's variable with gfortran, Intel's compilers and flang. */
#define F08_CONSTANT(name) __mpi_f08_link_constants_MOD_mpi_##name, mpi_f08_link_constants_mp_mpi_##name##_, \
    _QMmpi_f08_link_constantsEmpi_##name
#define F08_SENTINEL(X, kind, name) X(kind, __mpi_f08_link_constants_MOD_mpi_##name, 0) \
    X(kind, mpi_f08_link_constants_mp_mpi_##name##_, 0) X(kind, _QMmpi_f08_link_constantsEmpi_##name, 0)
EXPORT int mpipriv1_[7], mpipriv2_[6], mpifcmb5_, mpifcmb9_, mpifcmba_, MPIR_F08_MPI_BOTTOM,
    MPIR_F08_MPI_IN_PLACE, MPIR_F08_MPI_STATUS_IGNORE_OBJ[5], MPIR_F08_MPI_STATUSES_IGNORE_OBJ[5],
    F08_CONSTANT(unweighted), F08_CONSTANT(weights_empty), F08_CONSTANT(buffer_automatic),
    F08_CONSTANT(errcodes_ignore);
EXPORT char mpiprivc_[2], F08_CONSTANT(argv_null), F08_CONSTANT(argvs_null);
#define FOR_EACH_SENTINEL(X) \
    X(IN_PLACE_SENTINEL, mpipriv1_, 4) X(IN_PLACE_SENTINEL, MPIR_F08_MPI_IN_PLACE, 0) \
    X(BOTTOM_SENTINEL, mpipriv1_, 0) X(BOTTOM_SENTINEL, MPIR_F08_MPI_BOTTOM, 0) \
    X(STATUS_SENTINEL, mpipriv1_, 8) X(STATUS_SENTINEL, MPIR_F08_MPI_STATUS_IGNORE_OBJ, 0) \
    X(STATUS_SENTINEL, mpipriv2_, 0) X(STATUS_SENTINEL, MPIR_F08_MPI_STATUSES_IGNORE_OBJ, 0) \
    X(UNWEIGHTED_SENTINEL, mpifcmb5_, 0) F08_SENTINEL(X, UNWEIGHTED_SENTINEL, unweighted) \
    X(WEIGHTS_EMPTY_SENTINEL, mpifcmb9_, 0) F08_SENTINEL(X, WEIGHTS_EMPTY_SENTINEL, weights_empty)
#else
#define FOR_EACH_SENTINEL(X)
#endif
