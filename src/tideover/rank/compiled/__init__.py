"""The rank driver of `--exec`: a rank to its agent, and the parent of the model's MPI process."""
