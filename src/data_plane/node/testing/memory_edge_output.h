#pragma once

#include <functional>
#include <utility>

#include "shared/packet/copy_bytes.h"
#include "shared/packet/edge_output.h"

namespace ipsecgw {

struct SentEdgeDatagram {
  EdgeHeader header;
  Bytes payload;
};

// The outward interface of a simulated machine.
struct MemoryEdgeInterface {
  std::function<void(std::vector<SentEdgeDatagram>)> send_datagrams;
  bool is_busy = false;
  bool is_operational = true;
};

class MemoryEdgeOutput final : public EdgeOutput {
 public:
  explicit MemoryEdgeOutput(std::shared_ptr<const MemoryEdgeInterface> interface)
      : interface_(std::move(interface)) {}

  MutableByteSpan reserve_datagram(const EdgeHeader& header, std::size_t payload_size) override {
    return datagrams_.emplace_back(SentEdgeDatagram{header, Bytes(payload_size)}).payload;
  }
  void queue_datagram(const EdgeHeader& header, MutableByteSpan payload,
                      bool has_headroom) override {
    if (has_headroom) std::fill_n(payload.data() - headroom_size, headroom_size, 0);
    queued_payloads_.emplace_back(reserve_datagram(header, payload.size()), payload);
  }
  bool flush_datagrams() override {
    for (const auto& [copy, payload] : std::exchange(queued_payloads_, {})) {
      copy_bytes(payload, copy);
    }
    if (!datagrams_.empty() && !interface_->is_busy) {
      interface_->send_datagrams(std::exchange(datagrams_, {}));
    }
    return datagrams_.empty();
  }
  [[nodiscard]] bool is_operational() const override { return interface_->is_operational; }

 private:
  std::shared_ptr<const MemoryEdgeInterface> interface_;
  std::vector<SentEdgeDatagram> datagrams_;
  // They are read as late as the interface permits.
  std::vector<std::pair<MutableByteSpan, ByteSpan>> queued_payloads_;
};

}  // namespace ipsecgw
