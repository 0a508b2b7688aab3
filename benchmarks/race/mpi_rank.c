/* One rank under MPI. Each argument is TYPE:BYTES:WARM-UP CALLS:TIMED CALLS of an all-reduce.
 * It times and checks as torch_rank.py does, and rank 0 prints a line for each. */
#include <math.h>
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { PERIOD = 65521, STRIDE = 7919 };
static float table[PERIOD], truth[PERIOD], slack[PERIOD];
static int rank, size;

static inline float widen(uint16_t half) {
  uint32_t bits = (uint32_t)half << 16;
  float value;
  memcpy(&value, &bits, 4);
  return value;
}

static inline uint16_t narrow(float value) {
  uint32_t bits;
  memcpy(&bits, &value, 4);
  return (bits + 0x7fff + (bits >> 16 & 1)) >> 16;
}

/* Open MPI 4 has no bf16, so it is given this operation, which the compiler vectorises. */
static void add_bf16(void *from, void *to, int *count, MPI_Datatype *type) {
  uint16_t *restrict x = from, *restrict y = to;
  for (int i = 0, n = *count; i < n; i++) y[i] = narrow(widen(x[i]) + widen(y[i]));
}

static double cpu_seconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &now);
  return now.tv_sec + now.tv_nsec / 1e9;
}

static void make_tables(int is_bf16) {
  srand48(1);
  for (int i = 0; i < PERIOD; i++) {
    table[i] = ldexp(1 + drand48(), lrand48() % 16 - 12) * (lrand48() & 1 ? -1 : 1);
    if (is_bf16) table[i] = widen(narrow(table[i]));
  }
  for (int i = 0; i < PERIOD; i++) {
    double sum = 0, magnitude = 0;
    for (int peer = 0; peer < size; peer++) {
      float term = table[(i + peer * STRIDE) % PERIOD];
      sum += term;
      magnitude += fabs(term);
    }
    truth[i] = sum;
    slack[i] = ldexp(magnitude * size, is_bf16 ? -8 : -23);
  }
}

static void fill(void *data, long count, int is_bf16, long offset) {
  for (long i = 0, j = offset % PERIOD; i < count; i++, j = j + 1 == PERIOD ? 0 : j + 1) {
    if (is_bf16) ((uint16_t *)data)[i] = narrow(table[j]);
    else ((float *)data)[i] = table[j];
  }
}

static long count_wrong(const void *data, long count, int is_bf16, long offset) {
  long wrong = 0;
  for (long i = 0, j = offset % PERIOD; i < count; i++, j = j + 1 == PERIOD ? 0 : j + 1) {
    float value = is_bf16 ? widen(((const uint16_t *)data)[i]) : ((const float *)data)[i];
    wrong += !(fabsf(value - truth[j]) <= slack[j]);
  }
  return wrong;
}

static void measure(int is_bf16, MPI_Op op, long bytes, long warm, long timed) {
  long count = bytes / (is_bf16 ? 2 : 4), batch = fmin(fmax((1 << 20) / bytes, 1), timed);
  long skipped = (warm + batch - 1) / batch, turns = skipped + (timed + batch - 1) / batch;
  MPI_Datatype type = is_bf16 ? MPI_UINT16_T : MPI_FLOAT;
  char *data = malloc(batch * bytes);
  double *us = malloc(turns * sizeof *us), wrong = 0, cpu_ms = 0;
  make_tables(is_bf16);
  for (long turn = 0; turn < turns; turn++) {
    fill(data, batch * count, is_bf16, turn * 104729 + rank * STRIDE);
    MPI_Barrier(MPI_COMM_WORLD);
    double cpu = cpu_seconds(), start = MPI_Wtime();
    for (long call = 0; call < batch; call++)
      MPI_Allreduce(MPI_IN_PLACE, data + call * bytes, count, type, op, MPI_COMM_WORLD);
    us[turn] = (MPI_Wtime() - start) * 1e6 / batch;
    if (turn >= skipped) cpu_ms += (cpu_seconds() - cpu) * 1e3 / batch / (turns - skipped) / size;
    MPI_Barrier(MPI_COMM_WORLD);
    wrong += count_wrong(data, batch * count, is_bf16, turn * 104729);
  }
  MPI_Allreduce(MPI_IN_PLACE, us, turns, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  MPI_Allreduce(MPI_IN_PLACE, &wrong, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  MPI_Allreduce(MPI_IN_PLACE, &cpu_ms, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  if (rank == 0) {
    printf("{\"in_place\": {\"wrong\": %.0f, \"cpu_ms\": %.5f, \"samples_us\": [", wrong, cpu_ms);
    for (long turn = skipped; turn < turns; turn++)
      printf("%s%.2f", turn > skipped ? ", " : "", us[turn]);
    puts("]}}");
  }
  free(data);
  free(us);
}

int main(int argc, char **argv) {
  MPI_Op bf16_sum;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Op_create(add_bf16, 1, &bf16_sum);
  for (int index = 1; index < argc; index++) {
    char type[8];
    long bytes, warm, timed;
    if (sscanf(argv[index], "%7[^:]:%ld:%ld:%ld", type, &bytes, &warm, &timed) != 4) return 2;
    int is_bf16 = !strcmp(type, "bf16");
    measure(is_bf16, is_bf16 ? bf16_sum : MPI_SUM, bytes, warm, timed);
  }
  return MPI_Finalize();
}
