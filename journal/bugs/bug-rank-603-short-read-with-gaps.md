# RANK-603: a read with gaps beyond the end of a file made HDF5 return zeros

- **Found by:** An independent tester (a language model). bba3f8ca has it too.
- **Symptom:** A program of MPICH reads a partly written dataset into an array with halos. It gets zeros in place of written values, and exits with 0.
- **Cause:** ROMIO reports the requested count if the buffer or the view has gaps. tideover reported the bytes before the end, and HDF5 clears the rest of a short read as if its buffer were contiguous.
- **Fix:** Such a read repeats in its handler, which applies the rules of `ad_read_str.c` and `ad_read_coll.c` in MPICH 5.0.2. The count is full unless the ranks' ranges interleave. Where ROMIO copies
  from its uninitialized sieving buffer, the engine writes zeros. All ranks of a short collective read now take that path, so `Read_all` on some and `Read_at_all` on others works too.
- **Check:** 4,300 random reads on one and three ranks equal MPICH 5.0.2's in count, pointer and buffer. An interleaved nonblocking collective read returns stale bytes in MPICH, so it is not compared.
- **Limit:** MPICH 5.0.3's source reports the short count, as Open MPI does. A program does not tell which version it was linked with, so it gets the behaviour of 4.3 to 5.0.2. Images of earlier releases keep theirs.
- **Cost:** With MPICH, a short collective read, or a short read with gaps, reads its bytes twice and runs a handler.
- **Test:** `test_random_reads_beyond_the_end` in `tests/mpi/test_library_files.py`
