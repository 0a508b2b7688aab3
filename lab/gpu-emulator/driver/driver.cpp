// The calls of CUDA's driver that Graywire makes, after NVIDIA's manual. A device's memory is a
// file, so processes share it by descriptor as they do a GPU's. A stream does its work as late as
// it may: when it is waited for.

#include <atomic>
#include <memory>
#include <mutex>
#include <sys/mman.h>
#include <unistd.h>

#include "intrinsics.h"

#include "jobs.cu"

enum Result { SUCCESS, INVALID_VALUE, OUT_OF_MEMORY, NO_CONTEXT = 201, NO_PEER = 217, FAULT = 719 };
enum Condition { HEALTHY, STUCK, FAILED, ISOLATED };
using Stream = std::vector<std::function<bool()>>;

const size_t GRANULE_BYTES = 2 << 20, DEVICE_BYTES = 1 << 30;

static std::atomic<Condition> condition;
static std::mutex multiprocessor;
static thread_local int contexts;

template <class Call> static Result in_context(Call call) {
  require(contexts > 0, "a call was made with no context");
  return call() ? SUCCESS : INVALID_VALUE;
}

template <class Value> static Result give(Value* place, Value value) {
  *place = value;
  return SUCCESS;
}

static Result enqueue(Stream* stream, std::function<bool()> work) {
  return in_context([&] { return stream->push_back(work), true; });
}

// Moves each partial sum to the end of pages of its own, so that to read further than `job.cuh`
// allows is a fault. Returns those pages.
static auto isolate_partials(const Job& job) {
  std::vector<std::shared_ptr<u8>> pages;
  for (u32 k = job.plain; k < job.plain + job.partials; k++) {
    Operand& partial = const_cast<Operand&>(job.operands[k]);
    size_t readable = (partial.bytes + 31) / 16 * 16;
    size_t open = (readable / GRANULE_BYTES + 1) * GRANULE_BYTES, all = open + GRANULE_BYTES;
    u8* start = (u8*)mmap(nullptr, all, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    require(mprotect(start, open, PROT_READ | PROT_WRITE) == 0, "the host's memory is short");
    pages.emplace_back(start, [all](u8* it) { munmap(it, all); });
    partial.data = (u8*)memcpy(start + open - readable, partial.data, readable);
  }
  return pages;
}

extern "C" {

void set_condition(Condition next) { condition = next; }

Result cuInit(unsigned) { return SUCCESS; }
Result cuDriverGetVersion(int* version) { return give(version, 12010); }
Result cuGetErrorString(Result, const char** text) { return give(text, "said the emulator"); }
Result cuDeviceGetCount(int* count) { return give(count, 1); }
Result cuDeviceGet(int* device, int index) { return index ? INVALID_VALUE : give(device, 0); }
Result cuDevicePrimaryCtxRetain(u64* context, int) { return give<u64>(context, 1); }
Result cuCtxGetDevice(int* device) { return contexts ? give(device, 0) : NO_CONTEXT; }
Result cuCtxPushCurrent_v2(u64) { return give(&contexts, contexts + 1); }
Result cuCtxPopCurrent_v2(u64*) { return in_context([] { return contexts--; }); }

Result cuModuleLoadData(u64* module, const char* text) {
  return in_context([&] { return *module = strstr(text, ".entry run_jobs(") != nullptr; });
}
Result cuModuleGetFunction(u64* function, u64, const char* name) {
  return in_context([&] { return *function = strcmp(name, "run_jobs") == 0; });
}
Result cuModuleUnload(u64 module) { return in_context([&] { return module; }); }

Result cuMemGetAllocationGranularity(size_t* bytes, const void*, int) {
  return give(bytes, GRANULE_BYTES);
}
Result cuMemCreate(u64* handle, size_t bytes, const void*, u64) {
  if (bytes > DEVICE_BYTES) return OUT_OF_MEMORY;
  return in_context([&] {
    return bytes % GRANULE_BYTES == 0 &&
           ftruncate(*handle = memfd_create("emulated-gpu", MFD_CLOEXEC), bytes) == 0;
  });
}
Result cuMemRelease(u64 handle) { return in_context([&] { return close(handle) == 0; }); }
Result cuMemExportToShareableHandle(int* file, u64 handle, int, u64) {
  return in_context([&] { return (*file = dup(handle)) >= 0; });
}
Result cuMemImportFromShareableHandle(u64* handle, long file, int) {
  if (condition == ISOLATED) return NO_PEER;
  return in_context([&] { return (int)(*handle = dup(file)) >= 0; });
}

// Each range is followed by addresses that fault.
Result cuMemAddressReserve(void** address, size_t bytes, size_t, u64, u64) {
  int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;
  *address = mmap(nullptr, bytes + GRANULE_BYTES, PROT_NONE, flags, -1, 0);
  return in_context([&] { return *address != MAP_FAILED; });
}
Result cuMemAddressFree(void* address, size_t bytes) {
  return in_context([&] { return address && munmap(address, bytes + GRANULE_BYTES) == 0; });
}
Result cuMemMap(void* address, size_t bytes, size_t, u64 handle, u64) {
  return in_context([&] {
    return lseek(handle, 0, SEEK_END) == (off_t)bytes &&
           mmap(address, bytes, PROT_NONE, MAP_SHARED | MAP_FIXED, handle, 0) == address;
  });
}
Result cuMemUnmap(void* address, size_t bytes) {
  return in_context([&] { return address && mprotect(address, bytes, PROT_NONE) == 0; });
}
// CUDA's flags for reading and for writing are those of `mprotect`.
Result cuMemSetAccess(void* address, size_t bytes, const int* place_and_flags, size_t) {
  return in_context([&] { return mprotect(address, bytes, place_and_flags[2]) == 0; });
}

Result cuMemHostAlloc(void** memory, size_t bytes, unsigned) {
  return in_context([&] { return *memory = malloc(bytes); });
}
Result cuMemFreeHost(void* memory) { return in_context([&] { return free(memory), true; }); }

Result cuStreamCreate(Stream** stream, unsigned) {
  return in_context([&] { return *stream = new Stream; });
}
Result cuStreamCreateWithPriority(Stream** stream, unsigned flags, int) {
  return cuStreamCreate(stream, flags);
}
Result cuStreamDestroy_v2(Stream* stream) {
  return in_context([&] { return delete stream, true; });
}
Result cuStreamSynchronize(Stream* stream) {
  for (auto& work : Stream(std::move(*stream)))
    if (!work()) return FAULT;
  return SUCCESS;
}

Result cuMemcpyHtoDAsync_v2(void* to, const void* from, size_t bytes, Stream* stream) {
  return enqueue(stream, [=] { return memcpy(to, from, bytes); });
}
Result cuMemcpyDtoHAsync_v2(void* to, const void* from, size_t bytes, Stream* stream) {
  return cuMemcpyHtoDAsync_v2(to, from, bytes, stream);
}
Result cuLaunchKernel(u64, unsigned blocks, unsigned, unsigned, unsigned threads, unsigned,
                      unsigned, unsigned, Stream* stream, void** arguments, void**) {
  if (blocks == 0 || threads != 32 * WARPS) return INVALID_VALUE;
  const Job* jobs = *(Job**)arguments[0];
  auto body = std::bind(run_jobs, jobs, *(u32**)arguments[1]);
  return enqueue(stream, [=] {
    while (condition == STUCK) usleep(1000);
    if (condition == FAILED) return false;
    std::lock_guard lock(multiprocessor);
    for (unsigned block : shuffled(blocks)) {
      auto pages = isolate_partials(jobs[block]);
      run_block(block, threads, body);
    }
    return true;
  });
}
}
