"""The files of the host, as the job first saw them."""
