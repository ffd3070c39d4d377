// A library for LD_PRELOAD. It shifts the wall clock of C++ code by the number of nanoseconds in
// the file that IPSECGW_CLOCK_OFFSET_FILE names, which another process may change at any time.
//
// clock_gettime() stays as it is, because libraries pass its results back to the kernel as absolute
// deadlines, and would then sleep for the whole offset.
#include <chrono>
#include <ctime>

#include "mapped_duration.h"

std::chrono::system_clock::time_point std::chrono::system_clock::now() noexcept {
  static const std::atomic<std::int64_t>& offset = map_duration("IPSECGW_CLOCK_OFFSET_FILE");
  timespec time{};
  clock_gettime(CLOCK_REALTIME, &time);
  return time_point(seconds(time.tv_sec) + nanoseconds(time.tv_nsec + offset.load()));
}
