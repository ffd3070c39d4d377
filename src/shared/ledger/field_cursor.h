// Sequential access to big-endian fields of a fixed layout. The caller checks the bounds.
#pragma once

#include <algorithm>

#include "shared/common/bytes.h"
#include "shared/common/identifiers.h"

namespace ipsecgw {

class WriteCursor {
 public:
  explicit WriteCursor(std::uint8_t* position) : position_(position) {}

  template <std::unsigned_integral T>
  void write_integer(T value) {
    write_big_endian(std::exchange(position_, position_ + sizeof(T)), value);
  }
  template <typename Tag>
  void write_id(const Id128<Tag>& id) {
    write_integer(id.high);
    write_integer(id.low);
  }
  void write_worker_id(const WorkerId& worker) {
    write_id(worker.owner);
    write_integer(worker.index);
  }
  void write_bytes(ByteSpan bytes) { position_ = std::copy(bytes.begin(), bytes.end(), position_); }

 private:
  std::uint8_t* position_;
};

class ReadCursor {
 public:
  explicit ReadCursor(const std::uint8_t* position) : position_(position) {}

  template <std::unsigned_integral T>
  [[nodiscard]] T read_integer() {
    return read_big_endian<T>(std::exchange(position_, position_ + sizeof(T)));
  }
  template <typename Id>
  [[nodiscard]] Id read_id() {
    return {read_integer<std::uint64_t>(), read_integer<std::uint64_t>()};
  }
  [[nodiscard]] WorkerId read_worker_id() {
    return {read_id<OwnerId>(), read_integer<WorkerIndex>()};
  }

 private:
  const std::uint8_t* position_;
};

}  // namespace ipsecgw
