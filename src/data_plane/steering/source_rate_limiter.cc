#include "data_plane/steering/source_rate_limiter.h"

#include "shared/packet/rendezvous_hash.h"
#include "shared/packet/source_prefix.h"

namespace ipsecgw {
namespace {

// The hash changes at this interval, so a source shares a bucket with a flood only briefly.
constexpr Duration rehash_interval = 4s;

std::uint64_t hash_source(const IpAddress& source, TimePoint current_time) {
  std::uint64_t hash = mix_bits(current_time.time_since_epoch() / rehash_interval);
  const IpAddress prefix = get_source_prefix(source);
  for (const std::uint8_t byte : prefix.get_bytes()) hash = mix_bits(hash ^ byte);
  return hash;
}

}  // namespace

SourceRateLimiter::SourceRateLimiter(std::int64_t tokens_per_second, std::int64_t burst_size)
    : shared_limiter_(Duration(1s) / tokens_per_second, burst_size),
      reserve_limiter_(Duration(1s) / reserve_tokens_per_second, burst_size),
      source_limiters_(source_bucket_count,
                       {Duration(1s) / source_tokens_per_second, source_burst_size}) {}

bool SourceRateLimiter::take_tokens(const IpAddress& source, TimePoint current_time,
                                    std::int64_t token_count) {
  if (shared_limiter_.take_tokens(current_time, token_count)) return true;
  RateLimiter& limiter = source_limiters_[hash_source(source, current_time) % source_bucket_count];
  return limiter.take_tokens(current_time, token_count) &&
         reserve_limiter_.take_tokens(current_time, token_count);
}

}  // namespace ipsecgw
