#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "checker/tunnel_checker.h"
#include "data_plane/esp/transform.h"
#include "peer/replay_filter.h"
#include "shared/common/identifiers.h"

namespace ipsecgw::peer {

// The child SAs of a simulated peer.
class EspEndpoint {
 public:
  struct ChildSa {
    SaId id = 0;
    checker::KeyId receive_key_id = 0;
    bool is_installed = true;
    TimePoint expiry_time = TimePoint::max();
    std::uint64_t sent_count = 0;
    std::uint64_t last_received_number = 0;
    ReplayFilter replay_filter;
    esp::Transform receive_transform;
    esp::Transform send_transform;
  };

  EspEndpoint(std::size_t replay_window, checker::TunnelChecker& checker)
      : replay_window_(replay_window), checker_(checker) {}

  // Installs exactly these children. The latest few deleted ones stay available to find_child(), so
  // that the checker still sees the sequence numbers that a stale node sends under their keys.
  // expiry_time applies to the children that are new.
  void install_children(const std::vector<proto::ChildSaParameters>& children,
                        TimePoint expiry_time = TimePoint::max());

  // Returns the earliest expiry time of an installed child.
  [[nodiscard]] TimePoint get_next_expiry_time() const;
  // Returns the installed children that have expired by time, each only once.
  [[nodiscard]] std::vector<SaId> take_expired_children(TimePoint time);

  // Returns null if no child receives on spi.
  [[nodiscard]] ChildSa* find_child(Spi spi);
  // Returns null if no child can send.
  [[nodiscard]] ChildSa* get_sending_child() { return sending_child_; }
  // Returns the child that the last install_children() added and did not enable, once, or null.
  [[nodiscard]] ChildSa* take_unconfirmed_child() {
    return std::exchange(unconfirmed_child_, nullptr);
  }

  // Returns the used share of the sending child's sequence numbers, in the busier direction.
  [[nodiscard]] double get_sequence_space_used() const;

 private:
  void forget_old_children();

  std::size_t replay_window_;
  checker::TunnelChecker& checker_;
  std::vector<std::unique_ptr<ChildSa>> children_;  // Newest first.
  ChildSa* sending_child_ = nullptr;
  ChildSa* unconfirmed_child_ = nullptr;
};

}  // namespace ipsecgw::peer
