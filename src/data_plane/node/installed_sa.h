// One child SA pair on a worker. Every use of its keys goes through this class, which ties the use
// to the counter ledger: an SA without a ledger entry accepts and sends nothing.
#pragma once

#include "data_plane/esp/fragment_tracker.h"
#include "data_plane/esp/selector_matcher.h"
#include "data_plane/esp/transform.h"
#include "data_plane/node/sa_records.h"
#include "data_plane/transfer/sa_counters.h"
#include "shared/ledger/ledger_replicator.h"
#include "shared/ledger/outbound_block.h"
#include "shared/packet/datagram.h"

namespace ipsecgw {
namespace proto {
class ChildSa;
}

enum class OutboundState : std::uint8_t {
  ready,
  awaiting_commit,  // The next packet can be sent once get_awaited_round() has committed.
  exhausted,        // The sequence number would wrap, or the SA has no ledger entry.
};

class InstalledSa {
 public:
  // The bytes that may go to an address which IKE has not verified: an initial amount, and a
  // multiple of the bytes that the peer has sent from any address, with a limit on the unused
  // amount (compare RFC 9000, section 8, and the credit-based authorization of RFC 4866).
  static constexpr std::size_t initial_unverified_credit = 8 << 10;
  static constexpr std::size_t max_amplification_factor = 3;
  static constexpr std::size_t max_unverified_credit = 256 << 10;

  explicit InstalledSa(const proto::ChildSa& child_sa);
  InstalledSa(const InstalledSa&) = delete;  // A copy would reuse sequence numbers.
  InstalledSa& operator=(const InstalledSa&) = delete;

  // Applies the fields that a later SA set can change. Keys and counters stay.
  void update_settings(const proto::ChildSa& child_sa, LedgerReplicator& ledger);

  // For a new tenure, which has yet to collect the counters.
  void reset_counters();
  // The tenure has no counters of the SA, and may not start it. It then carries nothing.
  void mark_lost();
  [[nodiscard]] bool is_lost() const { return is_lost_; }
  // Raises the ledger to the counters and reserves outbound numbers, once per tenure.
  void register_counters(TenureId tenure, Epoch epoch, LedgerReplicator& ledger);
  // Returns the round that must commit before the tunnel activates, or zero without an entry.
  [[nodiscard]] LedgerRound get_registration_round() const { return registration_round_; }
  // Whether the present tenure has a ledger entry of the SA.
  [[nodiscard]] bool is_registered() const { return ledger_entry_.has_value(); }
  [[nodiscard]] const SaOrigin& get_origin() const { return origin_; }

  // Checks packet for replay, decrypts it into output, which has packet.size() bytes, and checks
  // the selectors. The result may be delivered only after ledger.get_required_round() has
  // committed. icv is null, or the finished result of queue_icv().
  [[nodiscard]] Expected<esp::InnerPacket, DropReason> decrypt_packet(
      const esp::Header& header, ByteSpan packet, const Endpoint& source, MutableByteSpan output,
      const esp::ExpectedIcv* icv, LedgerReplicator& ledger);
  // The steps of decrypt_packet(), for a caller that runs the cipher itself.
  [[nodiscard]] esp::SequenceNumber infer_number(const esp::Header& header) const {
    return inbound_.uses_esn() ? counters_.window.infer_extended_number(header.low_sequence_number)
                               : header.low_sequence_number;
  }
  // This check only saves the decryption. The one that counts is that of accept_packet().
  [[nodiscard]] bool is_replay(esp::SequenceNumber number) const {
    return counters_.window.is_seen(number);
  }
  [[nodiscard]] const esp::Transform& get_inbound_transform() const { return inbound_; }
  // Takes an authentic packet into the replay window and the ledger. Returns false for a replay,
  // and without a ledger entry.
  [[nodiscard, gnu::always_inline]] bool accept_packet(esp::SequenceNumber number,
                                                       std::size_t esp_size, const Endpoint& source,
                                                       LedgerReplicator& ledger) {
    if (!ledger_entry_ || !counters_.window.accept_number(number)) return false;
    counters_.inbound_byte_count += esp_size;
    if (number != counters_.window.get_highest_number()) return true;
    // Only a NAT can move a peer without IKE, and raw ESP crosses none (RFC 7296, section 2.23).
    if (source.port != raw_esp_port && ike_peer_.port != raw_esp_port) {
      unverified_credit_ =
          std::min(unverified_credit_ + max_amplification_factor * esp_size, max_unverified_credit);
      if (source != get_peer()) [[unlikely]] {
        follow_peer(*ledger_entry_, number, source, ledger);
        return true;
      }
    }
    ledger.raise_inbound_mark(*ledger_entry_, number, counters_.observed_peer);
    return true;
  }
  // Checks the selectors of an accepted packet.
  [[nodiscard]] Expected<esp::InnerPacket, DropReason> check_inner_packet(
      const Expected<esp::InnerPacket, esp::DecryptError>& inner_packet);
  // Replaces check_inner_packet() for a packet that is known to match.
  void set_received_flag() { has_received_ = true; }

  // Returns whether decrypt_packet() has returned a packet since the previous call.
  [[nodiscard]] bool take_received_flag() { return std::exchange(has_received_, false); }
  [[nodiscard]] bool uses_cbc() const { return inbound_.uses_cbc(); }
  // As Transform::queue_icv(). Also returns false for a replay.
  [[nodiscard]] bool queue_icv(const esp::Header& header, ByteSpan packet, esp::ExpectedIcv& icv,
                               esp::JobBatch& batch) const;

  // Reserves further numbers before the committed ones run out. Call it before each packet.
  [[nodiscard, gnu::always_inline]] OutboundState prepare_outbound(LedgerReplicator& ledger) {
    const esp::SequenceNumber number = counters_.next_outbound_number;
    if (number > esp::get_max_sequence_number(outbound_.uses_esn())) {
      return OutboundState::exhausted;
    }
    if (reservation_round_ <= ledger.get_committed_round()) {
      committed_limit_ = requested_limit_;
      if (plan_outbound_limit(first_number_, number, requested_limit_) != requested_limit_)
          [[unlikely]] {
        if (!ledger_entry_) return OutboundState::exhausted;
        reserve_outbound_numbers(*ledger_entry_, ledger);
      }
    }
    return number < committed_limit_ && peer_round_ <= ledger.get_committed_round()
               ? OutboundState::ready
               : OutboundState::awaiting_commit;
  }
  // Requires that prepare_outbound() returned ready. output has get_esp_size() bytes, and must
  // not be sent until batch has run.
  void encrypt_packet(ByteSpan inner_packet, MutableByteSpan output, esp::JobBatch& batch);
  // The same for !uses_cbc(), with the inner packet in output. It must not be sent until job has
  // run.
  [[gnu::always_inline]] void prepare_encryption(std::size_t inner_size, MutableByteSpan output,
                                                 esp::AeadJob& job) {
    const esp::SequenceNumber number = take_outbound_number(output.size());
    outbound_.prepare_encryption(number, esp::make_iv(iv_prefix_, number), inner_size, output, job);
  }
  [[nodiscard]] std::size_t get_esp_size(std::size_t inner_size) const {
    return outbound_.get_packet_size(inner_size);
  }
  [[nodiscard]] std::size_t get_payload_offset() const { return outbound_.get_payload_offset(); }
  [[nodiscard]] LedgerRound get_awaited_round() const {
    return counters_.next_outbound_number < committed_limit_
               ? peer_round_
               : std::max(reservation_round_, peer_round_);
  }
  [[nodiscard]] bool is_outbound_enabled() const { return is_outbound_enabled_; }
  [[nodiscard]] bool can_send(const IpPacketInfo& packet) {
    return is_outbound_enabled_ && (packet.is_fragment ? admit_outbound_fragment(packet)
                                                       : selectors_.matches_outbound(packet));
  }
  [[nodiscard]] std::uint64_t get_outbound_preference(const IpPacketInfo& packet) const {
    return selectors_.get_outbound_preference(packet);
  }
  // Whether an outbound packet matches the selectors only because of its ports.
  [[nodiscard]] bool requires_ports(const IpPacketInfo& packet) const;
  // For a packet that decrypt_packet() has returned: whether it is an ICMP error that matches the
  // selectors only by its quote.
  [[nodiscard]] bool is_admitted_by_quote(const IpPacketInfo& packet) const {
    return (packet.protocol == ip_protocol_icmp || packet.protocol == ip_protocol_icmpv6) &&
           !packet.is_fragment && !selectors_.matches_inbound(packet);
  }
  [[nodiscard]] const esp::SelectorMatcher& get_selectors() const { return selectors_; }
  [[nodiscard]] Spi get_outbound_spi() const { return outbound_.get_spi(); }
  [[nodiscard]] std::size_t get_max_inner_size(std::size_t max_esp_size) const {
    return outbound_.get_max_inner_size(max_esp_size);
  }

  // Each starts loading what one packet of that direction reads in the stages.
  void prefetch_inbound() const;
  void prefetch_outbound() const;
  // The same for the fast path, without the key.
  void prefetch_inbound_record(std::uint32_t low_sequence_number) const {
    prefetch_lines<2>(&inbound_record);
    prefetch_lines<2>(&ike_peer_);
    counters_.window.prefetch_number(low_sequence_number);
    inbound_.prefetch_parameters();
  }
  void prefetch_outbound_record() const {
    prefetch_lines<3>(&outbound_record);
    __builtin_prefetch(&first_number_);
    __builtin_prefetch(&counters_);
    outbound_.prefetch_parameters();
  }
  void prefetch_ledger_entry(const LedgerReplicator& ledger) const {
    if (ledger_entry_) ledger.prefetch_entry(*ledger_entry_);
  }

  [[nodiscard]] SaId get_id() const { return id_; }
  [[nodiscard]] const Endpoint& get_ike_peer() const { return ike_peer_; }
  [[nodiscard]] const Endpoint& get_peer() const {
    return counters_.observed_peer.port != 0 ? counters_.observed_peer : ike_peer_;
  }
  [[nodiscard]] bool has_unverified_peer() const {
    return counters_.observed_peer.port != 0 &&
           counters_.observed_peer.address != ike_peer_.address;
  }
  // Returns get_peer(), or IKE's endpoint if esp_size exceeds the credit of an unverified address.
  [[nodiscard]] const Endpoint& select_destination(std::size_t esp_size) {
    if (has_unverified_peer()) [[unlikely]] {
      if (esp_size > unverified_credit_) return ike_peer_;
      unverified_credit_ -= esp_size;
    }
    return get_peer();
  }
  [[nodiscard]] bool has_peer_moved() const { return get_peer() != ike_peer_; }
  // Whether it must be rekeyed: it is near a sequence number or epoch limit, or may have carried
  // 0.9 times lifetime_bytes in one direction. A lifetime_bytes of zero means unlimited.
  [[nodiscard]] bool is_expiring(std::uint64_t lifetime_bytes) const;
  // Whether it has carried 1.1 times lifetime_bytes in one direction.
  [[nodiscard]] bool has_expired(std::uint64_t lifetime_bytes) const;
  // For the transfer protocol, which changes them only before register_counters().
  [[nodiscard]] SaCounters& get_counters() { return counters_; }

  InboundRecord inbound_record;
  OutboundRecord outbound_record;

 private:
  [[nodiscard]] esp::SequenceNumber take_outbound_number(std::size_t esp_size) {
    const esp::SequenceNumber number = counters_.next_outbound_number++;
    IPSECGW_CHECK(number < committed_limit_, "sequence_number={} is not below committed_limit={}",
                  number, committed_limit_);
    counters_.outbound_byte_count += esp_size;
    return number;
  }
  void follow_peer(SaEntryHandle entry, esp::SequenceNumber number, const Endpoint& source,
                   LedgerReplicator& ledger);
  [[nodiscard]] std::uint64_t get_max_byte_count() const {
    return std::max(counters_.inbound_byte_count, counters_.outbound_byte_count);
  }
  [[nodiscard]] bool admit_outbound_fragment(const IpPacketInfo& fragment);
  [[nodiscard]] bool admit_inbound_fragment(const IpPacketInfo& fragment);
  void reserve_outbound_numbers(SaEntryHandle entry, LedgerReplicator& ledger);
  void prefetch_state() const;

  // The members up to counters_ are contiguous because every packet reads them. The fast path
  // reads the start of counters_, and one more cache line in each direction.
  esp::SelectorMatcher selectors_;
  // The next outbound number at the registration.
  alignas(cache_line_size) esp::SequenceNumber first_number_ = 0;
  esp::SequenceNumber requested_limit_ = 0;  // It commits in reservation_round_.
  esp::SequenceNumber committed_limit_ = 0;
  LedgerRound reservation_round_ = 0;
  // Commits a new observed_peer. To a failed owner, a replay of its successor's packet looks new.
  LedgerRound peer_round_ = 0;
  std::uint32_t iv_prefix_ = 0;
  bool is_outbound_enabled_ = false;
  alignas(cache_line_size) Endpoint ike_peer_;
  std::optional<SaEntryHandle> ledger_entry_;
  std::size_t unverified_credit_ = initial_unverified_credit;
  bool has_received_ = false;
  bool is_lost_ = false;
  Epoch first_epoch_;
  Epoch epoch_ = 0;  // Of the registration.
  alignas(cache_line_size) SaCounters counters_;
  SaId id_;
  SaOrigin origin_;
  LedgerRound registration_round_ = 0;
  esp::FragmentTracker inbound_fragments_;
  esp::FragmentTracker outbound_fragments_;
  esp::Transform inbound_;
  esp::Transform outbound_;
};

}  // namespace ipsecgw
