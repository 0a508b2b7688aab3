// Preloaded, it stands in for a reset of the second RDMA device, which Soft-RoCE cannot have while it is open.
//
// Once the file $RESET exists, the descriptors that are open on that device answer EIO for good, as after the kernel
// has disassociated them. Its commands are still carried out, so that a queue pair whose fence gets that answer is gone.
#define _GNU_SOURCE
#include <errno.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static _Atomic char is_dead[1024];

static int has_died(int file) { return (unsigned)file < sizeof is_dead && is_dead[file]; }
static int fail(void) { return errno = EIO, -1; }

int ioctl(int file, unsigned long request, void *argument) {
  long result = syscall(SYS_ioctl, file, request, argument);
  return has_died(file) ? fail() : result;
}

ssize_t write(int file, const void *data, size_t size) {
  return has_died(file) ? fail() : syscall(SYS_write, file, data, size);
}

int close(int file) {
  if (has_died(file)) is_dead[file] = 0;
  return syscall(SYS_close, file);
}

static void *await_reset(void *path) {
  while (access(path, F_OK)) usleep(50000);
  for (unsigned file = 0; file < sizeof is_dead; file++) {
    char link[32], target[64] = {0};
    sprintf(link, "/proc/self/fd/%u", file);
    is_dead[file] = readlink(link, target, sizeof target - 1) > 0 && strstr(target, "/uverbs1");
  }
  fprintf(stderr, "the device has been reset\n");
  return NULL;
}

__attribute__((constructor)) static void start(void) { pthread_create(&(pthread_t){0}, NULL, await_reset, getenv("RESET")); }
