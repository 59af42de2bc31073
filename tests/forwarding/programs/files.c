/* Uses every kind of file that a released image could refer to, before gate 0 and after it.
   Its results are the lines of result.RANK. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <unistd.h>

#define REQUIRE(condition) \
    if (!(condition)) fprintf(stderr, "violated: %s\n", #condition), MPI_Abort(MPI_COMM_WORLD, 9)

void pass_gate(void);
static FILE *result;

static void copy_line(FILE *file) {
    char line[256];
    REQUIRE(file && fgets(line, sizeof line, file));
    fputs(line, result);
}

static void write_line(const char *path, const char *mode, const char *line) {
    FILE *file = fopen(path, mode);
    REQUIRE(file && fputs(line, file) >= 0 && !fclose(file));
}

int main(int argument_count, char **arguments) {
    int rank;
    char path[4096], real_directory[2048], scratch_directory[2048];
    MPI_Init(&argument_count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    sprintf(path, "result.%d", rank), result = fopen(path, "w");
    FILE *outside = fopen(arguments[1], "r"), *child = popen("pwd -P", "r");
    REQUIRE(fscanf(child, "%s", real_directory) == 1 && !pclose(child));
    copy_line(outside);
    if (!rank) copy_line(stdin), write_line("changed_before", "a", "appended\n"), unlink("removed_before");
    sprintf(scratch_directory, "%s/scratch.XXXXXX", getenv("TMPDIR"));
    REQUIRE(mkdtemp(scratch_directory));
    sprintf(path, "%s/file", scratch_directory), write_line(path, "w", "scratch 1\nscratch 2\n");
    FILE *scratch = fopen(path, "r");
    setvbuf(scratch, NULL, _IONBF, 0), copy_line(scratch);
    char *table = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE, open("table", O_RDONLY), 0);
    char *unlinked = mmap(NULL, 4096, PROT_READ, MAP_SHARED, fileno(child = tmpfile()), 0);
    fputs("unlinked\n", child), fflush(child);
    sprintf(path, "locked.%d", rank);
    int locked = open(path, O_RDWR | O_CREAT | O_CLOEXEC, 0444);
    REQUIRE(dup2(locked, 1010) == 1010 && !lockf(locked, F_LOCK, 10));
    signal(SIGALRM, SIG_IGN), setitimer(ITIMER_REAL, &(struct itimerval){{7000}, {5000}}, NULL);
    struct stat before, after;
    REQUIRE(!stat("table", &before));

    pass_gate();

    REQUIRE(!stat("table", &after) && before.st_mtim.tv_nsec == after.st_mtim.tv_nsec);
    REQUIRE(before.st_mode == after.st_mode && before.st_ino == after.st_ino);
    struct itimerval timer;
    REQUIRE(!getitimer(ITIMER_REAL, &timer) && timer.it_interval.tv_sec == 7000 && timer.it_value.tv_sec > 4000);
    REQUIRE(fcntl(locked, F_GETFD) == FD_CLOEXEC && !fcntl(1010, F_GETFD) && fcntl(1004, F_GETFD) < 0);
    struct flock lock = {F_WRLCK};
    REQUIRE(!fcntl(locked, F_OFD_GETLK, &lock) && lock.l_type == F_WRLCK && lock.l_len == 10);
    REQUIRE(write(1010, "locked\n", 7) == 7 && lseek(locked, 0, SEEK_CUR) == 7);
    fseek(outside, 0, SEEK_CUR), copy_line(outside), copy_line(scratch), copy_line(fopen("link", "r"));
    fputs("grown\n", child), fflush(child), fputs(table, result), fputs(unlinked, result);
    sprintf(path, "%s/by_real_path.%d", real_directory, rank), write_line(path, "w", "text\n");
    sprintf(path, "%s/file", scratch_directory);
    REQUIRE(!unlink(path) && !rmdir(scratch_directory));
    if (!rank) {
        REQUIRE(getcwd(path, sizeof path) && !symlink(strcat(path, "/result.0"), "newest"));
        copy_line(stdin), write_line("changed_after", "r+", "CHANGED");
        REQUIRE(access("removed_before", F_OK) && !unlink("removed_after") && !rename("renamed", "new_name"));
    }
    MPI_Finalize();
    return 0;
}
