/* One rank under MPI: mpi_rank TABLES CASE...
 * A case is CALL:TYPE:SHARE:BATCH:WARM-UP TURNS:TIMED TURNS:AT ONCE:BUCKET,BUCKET,... in elements.
 * It reads the tables of inputs.py, and times and checks as rank.py does. */
#include <math.h>
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { PERIOD = 65521, MOST_BUCKETS = 1024 };
static int rank, size;

struct Case {
  char call[16], type[8];
  long share, batch, skipped, timed, width, buckets[MOST_BUCKETS];
  int is_at_once, bucket_count;
  MPI_Datatype datatype;
  MPI_Op sum;
  /* Each rank's input, then the true sum, then the slack. */
  float (*table)[PERIOD];
};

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

static int is(const struct Case *c, const char *call) { return !strcmp(c->call, call); }

static void fill(const struct Case *c, char *data, long count, long offset) {
  for (long i = 0; i < count && i < PERIOD; i++) {
    float term = c->table[rank][(offset + i) % PERIOD];
    if (c->width == 2) ((uint16_t *)data)[i] = narrow(term);
    else ((float *)data)[i] = term;
  }
  for (long i = PERIOD; i < count; i += PERIOD)
    memcpy(data + i * c->width, data, fmin(PERIOD, count - i) * c->width);
}

/* Counts the elements that are not the input of rank `row`, or not the sum if that is `size`. */
static long differ(const struct Case *c, const char *data, long count, long offset, int row) {
  const float *truth = c->table[row], *slack = c->table[size + 1];
  long wrong = 0;
  for (long i = 0, j = offset % PERIOD; i < count; i += PERIOD - j, j = 0)
    for (long k = 0, run = fmin(PERIOD - j, count - i); k < run; k++) {
      float value = c->width == 2 ? widen(((uint16_t *)data)[i + k]) : ((float *)data)[i + k];
      wrong += !(fabsf(value - truth[j + k]) <= slack[j + k] * (row == size));
    }
  return wrong;
}

static long count_wrong(const struct Case *c, char *given, char *result, long offset) {
  long share = c->share, wrong = 0;
  if (is(c, "reduce_scatter")) return differ(c, result, share, offset + rank * share, size);
  if (!is(c, "all_gather") && !is(c, "all_to_all"))
    return differ(c, given, share * size, offset, is(c, "broadcast") ? 0 : size);
  if (is(c, "all_to_all")) offset += rank * share;
  for (int peer = 0; peer < size; peer++)
    wrong += differ(c, result + peer * share * c->width, share, offset, peer);
  return wrong;
}

static void sum_buckets(const struct Case *c, char *data) {
  MPI_Request open[MOST_BUCKETS];
  for (int i = 0; i < c->bucket_count; data += c->buckets[i++] * c->width) {
    if (c->is_at_once)
      MPI_Iallreduce(MPI_IN_PLACE, data, c->buckets[i], c->datatype, c->sum, MPI_COMM_WORLD, open + i);
    else MPI_Allreduce(MPI_IN_PLACE, data, c->buckets[i], c->datatype, c->sum, MPI_COMM_WORLD);
  }
  if (c->is_at_once) MPI_Waitall(c->bucket_count, open, MPI_STATUSES_IGNORE);
}

static void call(const struct Case *c, char *given, char *result) {
  MPI_Datatype type = c->datatype;
  MPI_Comm all = MPI_COMM_WORLD;
  if (is(c, "all_reduce") || is(c, "buckets")) sum_buckets(c, given);
  else if (is(c, "broadcast")) MPI_Bcast(given, c->share * size, type, 0, all);
  else if (is(c, "all_gather")) MPI_Allgather(given, c->share, type, result, c->share, type, all);
  else if (is(c, "all_to_all")) MPI_Alltoall(given, c->share, type, result, c->share, type, all);
  else MPI_Reduce_scatter_block(given, result, c->share, type, c->sum, all);
}

static void measure(const struct Case *c) {
  long batch = c->batch, turns = c->skipped + c->timed, bytes = c->share * size * c->width;
  char *given = malloc(batch * bytes), *result = malloc(batch * bytes);
  double *us = malloc(turns * sizeof *us), wrong = 0, cpu_ms = 0;
  for (long turn = 0; turn < turns; turn++) {
    for (long i = 0; i < batch; i++)
      fill(c, given + i * bytes, c->share * size, (turn * batch + i) * 104729);
    MPI_Barrier(MPI_COMM_WORLD);
    double cpu = cpu_seconds(), start = MPI_Wtime();
    for (long i = 0; i < batch; i++) call(c, given + i * bytes, result + i * bytes);
    us[turn] = (MPI_Wtime() - start) * 1e6 / batch;
    if (turn >= c->skipped) cpu_ms += (cpu_seconds() - cpu) * 1e3 / batch / c->timed / size;
    MPI_Barrier(MPI_COMM_WORLD);
    for (long i = 0; i < batch; i++)
      wrong += count_wrong(c, given + i * bytes, result + i * bytes, (turn * batch + i) * 104729);
  }
  MPI_Allreduce(MPI_IN_PLACE, us, turns, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  MPI_Allreduce(MPI_IN_PLACE, &wrong, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  MPI_Allreduce(MPI_IN_PLACE, &cpu_ms, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  if (rank == 0) {
    printf("{\"in_place\": {\"wrong\": %.0f, \"cpu_ms\": %.5f, \"samples_us\": [", wrong, cpu_ms);
    for (long turn = c->skipped; turn < turns; turn++)
      printf("%s%.2f", turn > c->skipped ? ", " : "", us[turn]);
    puts("]}}");
  }
  free(given);
  free(result);
  free(us);
}

static int read_case(struct Case *c, const char *tables, char *words) {
  char path[4096];
  int used;
  if (sscanf(words, "%15[^:]:%7[^:]:%ld:%ld:%ld:%ld:%d:%n", c->call, c->type, &c->share, &c->batch,
             &c->skipped, &c->timed, &c->is_at_once, &used) != 7)
    return 0;
  for (char *it = strtok(words + used, ","); it; it = strtok(NULL, ",")) {
    if (c->bucket_count == MOST_BUCKETS) return 0;
    c->buckets[c->bucket_count++] = atol(it);
  }
  snprintf(path, sizeof path, "%s/%s", tables, c->type);
  FILE *file = fopen(path, "rb");
  c->table = malloc((size + 2) * sizeof *c->table);
  return file && fread(c->table, sizeof *c->table, size + 2, file) == size + 2 && !fclose(file);
}

int main(int argc, char **argv) {
  MPI_Op bf16_sum;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Op_create(add_bf16, 1, &bf16_sum);
  for (int index = 2; index < argc; index++) {
    struct Case c = {.width = 4, .datatype = MPI_FLOAT, .sum = MPI_SUM};
    if (!read_case(&c, argv[1], argv[index])) return 2;
    if (!strcmp(c.type, "bf16")) c.width = 2, c.datatype = MPI_UINT16_T, c.sum = bf16_sum;
    measure(&c);
    free(c.table);
  }
  return MPI_Finalize();
}
