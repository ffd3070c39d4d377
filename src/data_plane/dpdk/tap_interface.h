#pragma once

#include "data_plane/packet_io/routing/network_interface.h"
#include "shared/common/file_descriptor.h"

namespace ipsecgw {

// This process's end of an existing TAP interface, which has no carrier without it. Thread-safe.
class TapInterface {
 public:
  // It needs CAP_NET_ADMIN.
  [[nodiscard]] static Expected<TapInterface> open(const std::string& name);

  [[nodiscard]] const NetworkInterface& get_interface() const { return interface_; }
  // It is readable while read_frame() has a frame.
  [[nodiscard]] int get_descriptor() const { return descriptor_.get_value(); }

  // Returns the size of the kernel's next frame, or zero if there is none. Neither method blocks.
  [[nodiscard]] std::size_t read_frame(MutableByteSpan output) const;
  [[nodiscard]] bool write_frame(ByteSpan frame) const;

  // A change deletes the interface's neighbors. Not thread-safe.
  [[nodiscard]] Expected<void> set_mac_address(const MacAddress& address);
  // The speed is what read_interface_speed() returns. Zero is unknown.
  void set_link(bool has_carrier, std::uint32_t megabits_per_second) const;

 private:
  TapInterface(FileDescriptor descriptor, NetworkInterface interface)
      : descriptor_(std::move(descriptor)), interface_(std::move(interface)) {}

  FileDescriptor descriptor_;
  NetworkInterface interface_;
};

}  // namespace ipsecgw
