// The passive open of a TCP connection. Nothing is committed before the device's first bytes.
#pragma once

#include <memory>

#include "control_plane/bgp/policy.h"
#include "proto/bgp.pb.h"
#include "shared/common/random.h"
#include "shared/packet/tcp_segment.h"

namespace ipsecgw::bgp {

[[nodiscard]] bool is_segment_of(const TcpSegment& segment, const proto::BgpConnection& connection);

// Returns the connection in which segment, which has an acknowledgement, is the next.
[[nodiscard]] proto::BgpConnection derive_connection(const TcpSegment& segment);

// Returns the RST that answers segment.
[[nodiscard]] Bytes build_reset(const TcpSegment& segment);

// Holds the latest handshake.
class Listener {
 public:
  struct Handshake {
    proto::BgpConnection connection;
    Bytes input;  // The payload of the first segment.
  };

  // Returns the answer to a SYN.
  [[nodiscard]] Bytes answer_syn(const TcpSegment& syn, const proto::BgpRecord& record,
                                 const Policy& policy, std::uint32_t timestamp,
                                 RandomSource& random);
  // Returns whether segment belongs to the handshake.
  [[nodiscard]] bool handle_segment(const TcpSegment& segment, const proto::BgpRecord& record);

  // Returns null until the handshake has input.
  [[nodiscard]] const Handshake* find_finished_handshake() const {
    return handshake_ && !handshake_->input.empty() ? handshake_.get() : nullptr;
  }
  void drop_handshake() { handshake_.reset(); }

 private:
  std::unique_ptr<Handshake> handshake_;
};

}  // namespace ipsecgw::bgp
