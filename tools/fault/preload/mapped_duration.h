#pragma once

#include <fcntl.h>
#include <sys/mman.h>

#include <atomic>
#include <cstdint>
#include <cstdlib>

// Maps the count of nanoseconds in the file that an environment variable names. Aborts on failure.
inline const std::atomic<std::int64_t>& map_duration(const char* variable_name) {
  const char* const path = secure_getenv(variable_name);
  const int descriptor = path == nullptr ? -1 : open(path, O_RDONLY | O_CLOEXEC);
  const void* const address =
      mmap(nullptr, sizeof(std::int64_t), PROT_READ, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) std::abort();
  return *static_cast<const std::atomic<std::int64_t>*>(address);
}
