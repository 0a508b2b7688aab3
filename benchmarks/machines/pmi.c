/* The least of PMI-1 with which Open MPI's ranks start without mpirun, one on each machine.
 *
 * Open MPI loads it as it would Flux's library. At each barrier it writes its new entries to the socket PMI_FD as one
 * line of "key=value" words, and reads back everybody's. */

#define _GNU_SOURCE
#include <search.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static FILE *in, *out;

static int give(int *to, int value) { return *to = value, 0; }
static int setting(const char *name) { return atoi(getenv(name)); }

int PMI_Init(int *spawned) {
  in = fdopen(setting("PMI_FD"), "r"), out = fdopen(setting("PMI_FD"), "w");
  return give(spawned, 0) || !in || !out || !hcreate(16 * setting("WORLD_SIZE"));
}
int PMI_Initialized(int *is) { return give(is, in != NULL); }
int PMI_Finalize(void) { return 0; }
int PMI_Abort(int status, const char *why) { fprintf(stderr, "%s\n", why), _Exit(status); }
int PMI_Get_rank(int *rank) { return give(rank, setting("RANK")); }
int PMI_Get_size(int *size) { return give(size, setting("WORLD_SIZE")); }
int PMI_Get_universe_size(int *size) { return PMI_Get_size(size); }
int PMI_Get_appnum(int *number) { return give(number, 0); }
int PMI_Get_clique_size(int *size) { return give(size, 1); }
int PMI_Get_clique_ranks(int *ranks, int length) { return PMI_Get_rank(ranks); }
int PMI_KVS_Get_name_length_max(int *length) { return give(length, 64); }
int PMI_KVS_Get_key_length_max(int *length) { return give(length, 64); }
int PMI_KVS_Get_value_length_max(int *length) { return give(length, 4096); }
int PMI_KVS_Get_my_name(char *name, int length) { return snprintf(name, length, "job") < 0; }
int PMI_KVS_Commit(const char *name) { return 0; }

/* Values may hold spaces, so a tab ends each word. */
int PMI_KVS_Put(const char *name, const char *key, const char *value) {
  return fprintf(out, "%s=%s\t", key, value) < 0;
}

int PMI_Barrier(void) {
  char *line = NULL, *word;
  size_t room = 0;
  if (fputc('\n', out) < 0 || fflush(out) || getline(&line, &room, in) < 0) return -1;
  while ((word = strsep(&line, "\t\n")) && *word) {
    char *key = strsep(&word, "=");
    if (!hsearch((ENTRY){key, word}, ENTER)) return -1;
  }
  return 0;
}

int PMI_KVS_Get(const char *name, const char *key, char *value, int length) {
  ENTRY *found = hsearch((ENTRY){(char *)key, NULL}, FIND);
  return !found || snprintf(value, length, "%s", (char *)found->data) >= length ? -1 : 0;
}
