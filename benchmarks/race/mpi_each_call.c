/* Open MPI's entrant in small.py: the same calls and the same output as tools/perf/examples/each_call.rs. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { WARMING_CALLS = 200, MOST_OPEN = 8 };

static int rank, ranks;

static void fill(float *data, int elements, float value) {
    for (int at = 0; at < elements; at++) data[at] = value;
}

static void run(const char *kind, int elements, int calls) {
    int share = elements / ranks, open = !strcmp(kind, "async") ? 1 : !strcmp(kind, "async-8") ? MOST_OPEN : 0;
    float *data = malloc(sizeof(float) * MOST_OPEN * elements), *part = malloc(sizeof(float) * share);
    double *samples = malloc(sizeof(double) * (WARMING_CALLS + calls));
    long wrong = 0;
    for (int call = 0; call < WARMING_CALLS + calls; call++) {
        float term = call % 1000 + 0.25f, right = ranks * (term + (ranks - 1) / 2.0f), *found = data;
        int length = elements;
        fill(data, (open ? open : 1) * elements, term + rank);
        fill(part, share, term);
        if (!strcmp(kind, "spaced"))
            for (double until = MPI_Wtime() + 2e-3; MPI_Wtime() < until;) {}
        double began = MPI_Wtime();
        if (open) {
            MPI_Request requests[MOST_OPEN];
            for (int it = 0; it < open; it++)
                MPI_Iallreduce(MPI_IN_PLACE, data + it * elements, elements, MPI_FLOAT, MPI_SUM, MPI_COMM_WORLD,
                               requests + it);
            MPI_Waitall(open, requests, MPI_STATUSES_IGNORE);
        } else if (!strcmp(kind, "barrier")) {
            MPI_Barrier(MPI_COMM_WORLD);
            length = 0;
        } else if (!strcmp(kind, "broadcast")) {
            MPI_Bcast(data, elements, MPI_FLOAT, 0, MPI_COMM_WORLD);
            right = term;
        } else if (!strcmp(kind, "all-gather")) {
            MPI_Allgather(part, share, MPI_FLOAT, data, share, MPI_FLOAT, MPI_COMM_WORLD);
            right = term;
        } else if (!strcmp(kind, "reduce-scatter")) {
            MPI_Reduce_scatter_block(data, part, share, MPI_FLOAT, MPI_SUM, MPI_COMM_WORLD);
            found = part, length = share;
        } else {
            MPI_Allreduce(MPI_IN_PLACE, data, elements, MPI_FLOAT, MPI_SUM, MPI_COMM_WORLD);
        }
        samples[call] = (MPI_Wtime() - began) * 1e6;
        for (int at = 0; at < length; at++) wrong += found[at] != right;
    }
    MPI_Allreduce(MPI_IN_PLACE, samples, WARMING_CALLS + calls, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
    MPI_Allreduce(MPI_IN_PLACE, &wrong, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
    if (rank == 0) {
        printf("{\"in_place\": {\"wrong\": %ld, \"samples_us\": [", wrong);
        for (int call = 0; call < calls; call++) printf("%s%.1f", call ? "," : "", samples[WARMING_CALLS + call]);
        printf("]}}\n");
    }
    free(data), free(part), free(samples);
}

int main(int count, char **words) {
    MPI_Init(&count, &words);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    for (int at = 2; at < count; at++) {
        const char *kind = strtok(words[at], ":");
        run(kind, atoi(strtok(NULL, ":")) / 4, atoi(words[1]));
    }
    return MPI_Finalize();
}
