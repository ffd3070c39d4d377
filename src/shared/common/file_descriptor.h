#pragma once

#include <unistd.h>

#include <utility>

namespace ipsecgw {

// Owns a file descriptor. A negative value means none.
class FileDescriptor {
 public:
  explicit FileDescriptor(int value) : value_(value) {}
  FileDescriptor(FileDescriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  ~FileDescriptor() {
    if (is_open()) close(value_);
  }

  [[nodiscard]] bool is_open() const { return value_ >= 0; }
  [[nodiscard]] int get_value() const { return value_; }

 private:
  int value_;
};

}  // namespace ipsecgw
