#pragma once

#include <poll.h>

#include <vector>

#include "load/host_transport.h"

namespace ipsecgw::load {

// The base of a transport whose inputs have file descriptors.
class PollingTransport : public HostTransport {
 public:
  bool receive_batches(const BatchHandler& handler) final {
    if (poll(descriptors_.data(), descriptors_.size(), /*timeout=*/0) <= 0) return false;
    for (std::size_t index = 0; index < inputs_.size(); ++index) {
      if (descriptors_[index].revents == 0) continue;
      handler(inputs_[index].kind, inputs_[index].source->receive_batch().datagrams);
    }
    return true;
  }

 protected:
  void add_input(PortKind kind, DatagramInput& source) {
    inputs_.push_back({kind, &source});
    descriptors_.push_back({.fd = source.get_descriptor(), .events = POLLIN});
  }

 private:
  struct Input {
    PortKind kind;
    DatagramInput* source;
  };

  std::vector<Input> inputs_;
  std::vector<pollfd> descriptors_;  // One for each input.
};

}  // namespace ipsecgw::load
