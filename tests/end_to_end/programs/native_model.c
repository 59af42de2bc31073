/* The library of native_model.py. It keeps sums that only reach the output files. */

#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>

#define ITEM_COUNT 300000

struct sample { double value; struct sample *next; };
struct meter { double total; long count; double *history; };
struct extremes { double low, high; };

static double total, first_level[4], second_level[4], scratch[ITEM_COUNT], late_sums[ITEM_COUNT];
static double *current = first_level, *previous = second_level, *sums, *front, *back;
static double *reallocated;
static const double *last_input;
static struct sample *samples;
static __thread double thread_total;

void _gfortran_random_r8(double *result);
void _gfortran_random_seed_i4(int *size, long *put, long *get);
float _gfortran_rand(int *flag);

void initialise(double *first, double *second) {
    int seed[64] = {1, 2, 3};
    long descriptor[] = {(long)seed, -1, 4, 0x10100000000, 4, 1, 1, 64};
    _gfortran_random_seed_i4(NULL, descriptor, NULL);
    reallocated = calloc(5, sizeof *reallocated);
    sums = calloc(ITEM_COUNT, sizeof *sums);
    front = first;
    back = second;
}

static void swap(double **first, double **second) {
    double *value = *first;
    *first = *second;
    *second = value;
}

void accumulate(const double *u, long step) {
    last_input = u;
    for (long index = 0; index < ITEM_COUNT; index += 1000) {
        scratch[index] = last_input[index % 7] * 0.5;
        sums[index] += scratch[index];
        late_sums[index] += step > 10 ? u[1] : 0;
    }
    /* The new block has the address of the old one. */
    double sum = reallocated[4] + u[6];
    free(reallocated);
    reallocated = malloc(5 * sizeof *reallocated);
    reallocated[4] = sum;
    total += u[0];
    thread_total += u[1];
    current[step % 4] = previous[(step + 3) % 4] + u[2];
    swap(&current, &previous);
    front[0] = 0.5 * back[0] + u[3];
    swap(&front, &back);
    struct sample *sample = malloc(sizeof *sample);
    *sample = (struct sample){u[4], samples};
    samples = sample;
}

/* A replacement has the stream of the first period, and opens the descriptor again. All files exist by step 2,
   since a rollback to before the creation of an open one relaunches the ranks. */
void write_logs(const char *prefix, long step) {
    static FILE *stream;
    static long period = -1;
    static int descriptor = -1;
    char path[4096];
    if ((step + 28) / 30 != period) {
        period = (step + 28) / 30;
        if (stream)
            fclose(stream);
        snprintf(path, sizeof path, "%s_%ld.log", prefix, period ? 1L : 0L);
        stream = fopen(path, "a");
    }
    if (step && descriptor < 0) {
        snprintf(path, sizeof path, "%s.log", prefix);
        descriptor = open(path, O_WRONLY | O_APPEND | O_CREAT, 0644);
    }
    fprintf(stream, "%ld %f\n", step, total);
    /* One of these numbers equals the descriptor. */
    static int numbers[1024];
    int sum = 0;
    for (int index = 0; index < 1024; index++)
        sum += numbers[index] += step == 1 ? index : 0;
    if (step)
        dprintf(descriptor, "%ld %d\n", step, sum);
}

double summarise(void) {
    double result = total + thread_total + sums[299000] + late_sums[200000] + current[1] + front[0];
    for (struct sample *sample = samples; sample; sample = sample->next)
        result = 0.999 * result + sample->value;
    double noise;
    _gfortran_random_r8(&noise);
    return result + reallocated[4] + rand() % 100 + noise + _gfortran_rand(NULL);
}

struct meter *create_meter(void) { return calloc(1, sizeof(struct meter)); }

void update_meter(struct meter *meter, double value, struct extremes *extremes) {
    meter->history = realloc(meter->history, (meter->count + 1) * sizeof(double));
    meter->history[meter->count++] = meter->total += value;
    extremes->low -= value;
    extremes->high += value;
}

double read_meter(struct meter *meter) { return meter->total + meter->history[meter->count / 2]; }

double *create_result(double value) {
    double *result = malloc(sizeof *result);
    *result = value;
    return result;
}
