/* One rank of MPI_Allreduce, on the inputs and by the method of `graywire perf`.
 *
 * Usage: mpirun mpi BYTES WARMUP_CALLS TIMED_CALLS */

#include <math.h>
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

enum { PERIOD = 65521, RANK_STRIDE = 7919, CALL_STRIDE = 104729, BATCH_BYTES = 1 << 20 };

static float table[PERIOD];
static double truth[PERIOD], slack[PERIOD];

static void make_tables(int ranks) {
  for (uint64_t index = 0; index < PERIOD; index++) {
    uint64_t bits = (index + 1) * 0x9E3779B97F4A7C15u;
    bits = (bits ^ bits >> 32) * 0xD6E8FEB86659FD93u >> 32;
    table[index] = ldexp(bits >> 8 | 1 << 23, (int)(bits >> 1 & 15) - 35) * (bits & 1 ? -1 : 1);
  }
  for (long place = 0; place < PERIOD; place++) {
    for (long rank = 0; rank < ranks; rank++) {
      double term = table[(place + rank * RANK_STRIDE) % PERIOD];
      truth[place] += term;
      slack[place] += ldexp(fabs(term) * ranks, -24);
    }
  }
}

static void fill(float *data, long count, long rank, long call) {
  long start = rank * RANK_STRIDE + call * CALL_STRIDE;
  for (long at = 0; at < count; at++) data[at] = table[(start + at) % PERIOD];
}

static long count_wrong(const float *data, long count, long call) {
  long wrong = 0;
  for (long at = 0; at < count; at++) {
    long place = (call * CALL_STRIDE + at) % PERIOD;
    wrong += !(fabs(data[at] - truth[place]) <= slack[place]);
  }
  return wrong;
}

int main(int argc, char **argv) {
  if (argc != 4) return 2;
  long bytes = atol(argv[1]), warmup = atol(argv[2]), timed = atol(argv[3]), count = bytes / 4;
  long batch = fmin(fmax(BATCH_BYTES / bytes, 1), timed), wrong = 0;
  long warm_batches = (warmup + batch - 1) / batch;
  long batches = warm_batches + (timed + batch - 1) / batch;
  int rank, ranks;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  make_tables(ranks);
  float *data = malloc(batch * bytes);
  double *samples_us = malloc(batches * sizeof(double));

  for (long index = 0; index < batches; index++) {
    for (long n = 0; n < batch; n++) fill(data + n * count, count, rank, index * batch + n);
    MPI_Barrier(MPI_COMM_WORLD);
    double start = MPI_Wtime();
    for (long n = 0; n < batch; n++)
      MPI_Allreduce(MPI_IN_PLACE, data + n * count, count, MPI_FLOAT, MPI_SUM, MPI_COMM_WORLD);
    samples_us[index] = (MPI_Wtime() - start) * 1e6 / batch;
    MPI_Barrier(MPI_COMM_WORLD);
    for (long n = 0; n < batch; n++) wrong += count_wrong(data + n * count, count, index * batch + n);
  }

  MPI_Allreduce(MPI_IN_PLACE, samples_us, batches, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  MPI_Allreduce(MPI_IN_PLACE, &wrong, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
  if (rank == 0) {
    printf("{\"in_place\": {\"wrong\": %ld, \"samples_us\": [", wrong);
    for (long index = warm_batches; index < batches; index++)
      printf("%s%.2f", index > warm_batches ? ", " : "", samples_us[index]);
    puts("]}}");
  }
  return MPI_Finalize();
}
