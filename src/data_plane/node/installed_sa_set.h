#pragma once

#include <absl/container/inlined_vector.h>

#include "data_plane/node/huge_page_pool.h"
#include "data_plane/node/installed_sa.h"

namespace ipsecgw {
namespace proto {
class SaSet;
}

// The latest version of one tunnel's SA set on a worker.
class InstalledSaSet {
 public:
  struct Child {
    Spi inbound_spi = 0;  // A copy, so that a lookup reads only the SA that it finds.
    HugePagePool::Pointer<InstalledSa> sa;
  };

  // Keeps the counters of the SAs that remain, and returns those that it removes.
  [[nodiscard]] std::vector<Child> replace_sas(const proto::SaSet& sa_set, HugePagePool& pool,
                                               LedgerReplicator& ledger);

  // Each returns null if no SA matches.
  [[nodiscard]] InstalledSa* find_inbound_sa(Spi spi) const {
    return find_child([&](const Child& child) { return child.inbound_spi == spi; });
  }
  // Linux accepts a packet only on the SA that matches it most specifically, and then the newest.
  [[nodiscard]] InstalledSa* find_outbound_sa(const IpPacketInfo& packet) const {
    InstalledSa* best_sa = nullptr;
    for (const Child& child : children_) {
      if (child.sa->can_send(packet) &&
          (best_sa == nullptr ||
           child.sa->get_outbound_preference(packet) > best_sa->get_outbound_preference(packet))) {
        best_sa = child.sa.get();
      }
    }
    return best_sa;
  }
  // Whether the keys of spi are announced and have not arrived.
  [[nodiscard]] bool is_pending(Spi spi) const {
    return std::ranges::count(pending_inbound_spis_, spi) != 0;
  }

  // Newest first.
  [[nodiscard]] std::span<const Child> get_children() const { return children_; }
  [[nodiscard]] bool is_empty() const { return children_.empty(); }
  [[nodiscard]] const IpAddress& get_peer_address() const {
    static constexpr IpAddress unspecified_address;
    return is_empty() ? unspecified_address : children_.front().sa->get_peer().address;
  }
  // Of the newest SA.
  [[nodiscard]] proto::EspCipher get_cipher() const { return cipher_; }
  // Whether the selectors are those of a tunnel with BGP, which its spec may no longer say.
  [[nodiscard]] bool has_wide_selectors() const { return has_wide_selectors_; }

  // Whether all SAs can carry packets.
  [[nodiscard]] bool is_registered() const { return is_registered_; }
  void mark_registered() { is_registered_ = true; }

 private:
  [[nodiscard]] InstalledSa* find_child(auto matches_child) const {
    for (const Child& child : children_) {
      if (matches_child(child)) return child.sa.get();
    }
    return nullptr;
  }

  absl::InlinedVector<Child, 2> children_;
  std::vector<Spi> pending_inbound_spis_;
  bool is_registered_ = true;
  bool has_wide_selectors_ = false;
  proto::EspCipher cipher_ = proto::ESP_CIPHER_UNSPECIFIED;
};

}  // namespace ipsecgw
