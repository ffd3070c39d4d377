#include "data_plane/node/installed_sa.h"

#include "proto/transfer.pb.h"
#include "shared/common/proto_conversion.h"
#include "shared/packet/icmp_error.h"
#include "shared/packet/prefetch.h"

namespace ipsecgw {
namespace {

DropReason to_drop_reason(esp::DecryptError error) {
  switch (error) {
    case esp::DecryptError::authentication_failed:
      return DropReason::authentication_failed;
    case esp::DecryptError::dummy_packet:
      return DropReason::dummy_packet;
    case esp::DecryptError::invalid_inner_packet:
      return DropReason::malformed_ip_packet;
    case esp::DecryptError::truncated:
    case esp::DecryptError::invalid_padding:
      break;
  }
  return DropReason::malformed_esp;
}

IpPacketInfo remove_ports(IpPacketInfo packet) {
  packet.has_ports = false;
  return packet;
}

bool admit_fragment(const IpPacketInfo& fragment, esp::FragmentTracker& tracker,
                    const auto& matches_selectors) {
  if (!matches_selectors(fragment)) return tracker.continues_datagram(fragment);
  if (!matches_selectors(remove_ports(fragment))) tracker.add_first_fragment(fragment);
  return true;
}

}  // namespace

InstalledSa::InstalledSa(const proto::ChildSa& child_sa)
    : selectors_(child_sa.parameters()),
      is_outbound_enabled_(child_sa.parameters().is_outbound_enabled()),
      ike_peer_(to_endpoint(child_sa.peer())),
      first_epoch_(child_sa.first_epoch()),
      id_(child_sa.parameters().sa_id()),
      origin_{child_sa.parameters().origin().lineage(),
              child_sa.parameters().origin().serial_number()},
      inbound_(esp::Transform::create_inbound(child_sa.parameters())),
      outbound_(esp::Transform::create_outbound(child_sa.parameters())) {}

void InstalledSa::update_settings(const proto::ChildSa& child_sa, LedgerReplicator& ledger) {
  selectors_ = esp::SelectorMatcher(child_sa.parameters());
  is_outbound_enabled_ = child_sa.parameters().is_outbound_enabled();
  const Endpoint ike_peer = to_endpoint(child_sa.peer());
  if (std::exchange(ike_peer_, ike_peer) == ike_peer) return;
  counters_.observed_peer = {};
  if (ledger_entry_) ledger.clear_peer(*ledger_entry_);
}

void InstalledSa::reset_counters() {
  counters_ = {};
  requested_limit_ = committed_limit_ = 0;
  reservation_round_ = registration_round_ = 0;
  ledger_entry_.reset();
  is_lost_ = false;
}

void InstalledSa::mark_lost() {
  is_lost_ = true;
  counters_.exhaust_numbers();
}

void InstalledSa::register_counters(TenureId tenure, Epoch epoch, LedgerReplicator& ledger) {
  IPSECGW_CHECK(!is_lost_ && !is_registered(), "sa_id={:#x} is lost or already registered", id_);
  epoch_ = epoch;
  iv_prefix_ = tenure & esp::max_iv_prefix;
  const SaEntryHandle entry = ledger.open_sa_entry(tenure, id_, origin_.serial_number);
  ledger_entry_ = entry;
  ledger.raise_inbound_mark(entry, counters_.window.get_highest_number(), counters_.observed_peer);
  first_number_ = counters_.next_outbound_number;
  reserve_outbound_numbers(entry, ledger);
  registration_round_ = ledger.get_required_round();
}

Expected<esp::InnerPacket, DropReason> InstalledSa::decrypt_packet(
    const esp::Header& header, ByteSpan packet, const Endpoint& source, MutableByteSpan output,
    const esp::ExpectedIcv* icv, LedgerReplicator& ledger) {
  const esp::SequenceNumber number = infer_number(header);
  if (!is_registered() || is_replay(number)) return make_unexpected(DropReason::replayed);
  prefetch_ledger_entry(ledger);
  const auto inner_packet = inbound_.decrypt_packet(number, packet, output, icv);
  if ((inner_packet || esp::is_authentic(inner_packet.error())) &&
      !accept_packet(number, packet.size(), source, ledger)) {
    return make_unexpected(DropReason::replayed);
  }
  return check_inner_packet(inner_packet);
}

void InstalledSa::follow_peer(SaEntryHandle entry, esp::SequenceNumber number,
                              const Endpoint& source, LedgerReplicator& ledger) {
  counters_.observed_peer = source == ike_peer_ ? Endpoint{} : source;
  outbound_record.generation = 0;
  ledger.raise_inbound_mark(entry, number, counters_.observed_peer);
  // Further changes do not extend the wait, or a peer that alternates ports would get nothing.
  if (source != ike_peer_ && peer_round_ <= ledger.get_committed_round()) {
    peer_round_ = ledger.get_required_round();
  }
}

Expected<esp::InnerPacket, DropReason> InstalledSa::check_inner_packet(
    const Expected<esp::InnerPacket, esp::DecryptError>& inner_packet) {
  if (!inner_packet) return make_unexpected(to_drop_reason(inner_packet.error()));
  const IpPacketInfo& info = inner_packet->info;
  if (!(info.is_fragment ? admit_inbound_fragment(info) : selectors_.matches_inbound(info))) {
    const auto reply = parse_reversed_quote(inner_packet->bytes, info);
    if (!reply || !selectors_.matches_inbound(*reply)) {
      return make_unexpected(DropReason::selector_mismatch);
    }
  }
  has_received_ = true;
  return *inner_packet;
}

bool InstalledSa::requires_ports(const IpPacketInfo& packet) const {
  return !selectors_.matches_outbound(remove_ports(packet));
}

bool InstalledSa::admit_outbound_fragment(const IpPacketInfo& fragment) {
  return admit_fragment(fragment, outbound_fragments_,
                        [this](const auto& packet) { return selectors_.matches_outbound(packet); });
}

bool InstalledSa::admit_inbound_fragment(const IpPacketInfo& fragment) {
  return admit_fragment(fragment, inbound_fragments_,
                        [this](const auto& packet) { return selectors_.matches_inbound(packet); });
}

bool InstalledSa::queue_icv(const esp::Header& header, ByteSpan packet, esp::ExpectedIcv& icv,
                            esp::JobBatch& batch) const {
  const esp::SequenceNumber number = infer_number(header);
  return !counters_.window.is_seen(number) && inbound_.queue_icv(number, packet, icv, batch);
}

void InstalledSa::encrypt_packet(ByteSpan inner_packet, MutableByteSpan output,
                                 esp::JobBatch& batch) {
  const esp::SequenceNumber number = take_outbound_number(output.size());
  outbound_.encrypt_packet(number, esp::make_iv(iv_prefix_, number), inner_packet, output, &batch);
}

void InstalledSa::reserve_outbound_numbers(SaEntryHandle entry, LedgerReplicator& ledger) {
  const esp::SequenceNumber limit =
      plan_outbound_limit(first_number_, counters_.next_outbound_number, requested_limit_);
  if (limit == requested_limit_) return;
  requested_limit_ = limit;
  ledger.raise_outbound_limit(entry, limit);
  reservation_round_ = ledger.get_required_round();
}

void InstalledSa::prefetch_inbound() const {
  prefetch_state();
  inbound_.prefetch_key();
}

void InstalledSa::prefetch_outbound() const {
  prefetch_state();
  outbound_.prefetch_key();
}

void InstalledSa::prefetch_state() const { prefetch_range(&selectors_, &counters_.window); }

bool InstalledSa::has_expired(std::uint64_t lifetime_bytes) const {
  return lifetime_bytes != 0 && get_max_byte_count() >= lifetime_bytes / 10 * 11;
}

bool InstalledSa::is_expiring(std::uint64_t lifetime_bytes) const {
  if (!is_registered()) return false;
  if (lifetime_bytes != 0 &&
      (!counters_.are_byte_counts_exact || get_max_byte_count() >= lifetime_bytes / 10 * 9)) {
    return true;
  }
  const esp::SequenceNumber highest_number =
      std::max(counters_.next_outbound_number, counters_.window.get_highest_number());
  return highest_number > esp::get_max_sequence_number(outbound_.uses_esn()) / 4 * 3 ||
         epoch_ - first_epoch_ >= max_sa_epoch_count;
}

}  // namespace ipsecgw
