#include "simulator/ledger_monitor.h"

#include "shared/common/proto_conversion.h"
#include "shared/crypto/aes_gcm_key.h"
#include "shared/ledger/node_channel.h"
#include "shared/ledger/quorum.h"
#include "shared/packet/vxlan.h"

namespace ipsecgw::simulator {
namespace {

// The gateway changes the IP header of a packet that it delivers.
std::size_t hash_ip_payload(ByteSpan packet, const IpPacketInfo& info) {
  return std::hash<std::string_view>()(
      as_string_view(packet.first(info.total_size).subspan(info.header_size)));
}

// Returns nullopt for IKE, whose first four bytes are zero, and for a NAT keepalive.
std::optional<esp::Header> parse_esp_header(ByteSpan datagram) {
  const std::optional<esp::Header> header = esp::parse_header(datagram);
  return header && header->spi != 0 ? header : std::nullopt;
}

// Returns the extended sequence number of header that is nearest to known_number.
std::uint64_t infer_nearest_number(const esp::Header& header, std::uint64_t known_number) {
  const auto distance = static_cast<std::int32_t>(header.low_sequence_number - known_number);
  const std::int64_t number = static_cast<std::int64_t>(known_number) + distance;
  return number < 0 ? header.low_sequence_number : number;
}

bool has_write_quorum(const std::set<IncarnationId>& members,
                      const std::set<IncarnationId>& holders) {
  const auto is_holder = [&](const IncarnationId& id) { return holders.contains(id); };
  return std::cmp_greater_equal(std::ranges::count_if(members, is_holder),
                                get_write_quorum(members.size()));
}

}  // namespace

LedgerMonitor::LedgerMonitor(Cluster& cluster) : cluster_(cluster) {
  cluster.network.add_message_observer([this](const Member& /*sender*/, const Member& /*recipient*/,
                                              const proto::ControlMessage& message) {
    if (!records_) return;
    for (const auto& command : message.tunnel_commands().standbys()) record_command(command);
    for (const auto& command : message.tunnel_commands().acquires()) record_command(command);
  });
  cluster.network.add_datagram_observer([this](const ReceivedDatagram& datagram) {
    if (records_) record_node_datagram(datagram);
  });
  cluster.edge.add_observer([this](const EdgeDatagram& datagram) {
    if (records_) handle_edge_datagram(datagram);
  });
}

void LedgerMonitor::record_command(const proto::AcquireCommand& command) {
  const WorkerId worker = to_worker_id(command.worker());
  records_->tenures.insert(make_tenure_id(worker, command.tunnel_index(), command.epoch()));
  WorkerLedger& ledger = records_->ledgers[worker];
  ledger.has_lacked_witnesses |= ledger.current_sets.empty();
  for (const auto& child : command.sa_set().child_sas()) record_sa(child.parameters(), worker);
  for (const proto::SaSet& proposal : command.proposed_sa_sets()) {
    for (const auto& child : proposal.child_sas()) record_sa(child.parameters(), worker);
  }
}

void LedgerMonitor::record_sa(const proto::ChildSaParameters& parameters, const WorkerId& worker) {
  const SaId sa_id = parameters.sa_id();
  records_->sas[sa_id].workers.insert(worker);
  if (const std::pair key(parameters.inbound_spi(), sa_id);
      !records_->inbound_transforms.contains(key)) {
    records_->inbound_transforms.emplace(key, esp::Transform::create_inbound(parameters));
    records_->sas_by_outbound_spi.emplace(parameters.outbound_spi(), sa_id);
    auto& packets = records_->undecrypted_packets;
    for (auto [packet, end] = packets.equal_range(parameters.inbound_spi()); packet != end;) {
      packet = record_inbound_packet(packet->second) ? packets.erase(packet) : std::next(packet);
    }
  }
}

void LedgerMonitor::record_node_datagram(const ReceivedDatagram& datagram) {
  if (std::max(datagram.source.port, datagram.destination.port) < MemoryNode::first_ledger_port) {
    return;
  }
  constexpr std::size_t sender_offset = 18;
  const ByteSpan bytes = datagram.payload;
  const ByteSpan payload = bytes.subspan(NodeChannel::overhead_size - AesGcmKey::tag_size,
                                         bytes.size() - NodeChannel::overhead_size);
  const NodeMessageKind kind{bytes[1]};
  if (kind == NodeMessageKind::ledger_authority) record_notice(payload);
  if (kind == NodeMessageKind::ledger_update) record_update(payload);
  if (kind == NodeMessageKind::ledger_acknowledgement) {
    record_acknowledgement({read_big_endian<std::uint64_t>(&bytes[sender_offset]),
                            read_big_endian<std::uint64_t>(&bytes[sender_offset + 8])},
                           payload);
  }
}

void LedgerMonitor::record_notice(ByteSpan payload) {
  proto::AuthorityNotice notice;
  const bool is_parsed = notice.ParseFromArray(payload.data(), static_cast<int>(payload.size()));
  IPSECGW_CHECK(is_parsed, "a payload of {} bytes is no AuthorityNotice", payload.size());
  WorkerLedger& ledger = records_->ledgers[to_worker_id(notice.worker())];
  const auto list_members = [](const proto::WitnessSet& set) {
    WitnessIds members;
    for (const auto& witness : set.witnesses())
      members.insert(to_incarnation_id(witness.incarnation()));
    return members;
  };
  if (ledger.current_sets.emplace(notice.version(), list_members(notice.sets(0))).second &&
      notice.sets_size() > 1) {
    ledger.next_sets[notice.version()] = list_members(notice.sets(1));
  }
  if (const auto adoptable = ledger.adoptable_sets.extract(notice.version() - 1);
      adoptable && ledger.relied_version == adoptable.key() &&
      adoptable.mapped() != list_members(notice.sets(0))) {
    cluster_.trace.report_violation(
        "ledger entry", "authority {} abandons the only set that covers a packet which has left",
        notice.version());
  }
  ledger.has_lacked_witnesses |= notice.sets(0).witnesses().empty();
  apply_replicated_updates(ledger);
}

void LedgerMonitor::record_update(ByteSpan payload) {
  std::vector<LedgerRecord> records;
  const std::optional<UpdateHeader> header = parse_update(payload, records);
  IPSECGW_CHECK(header.has_value(), "a payload of {} bytes is no ledger update", payload.size());
  WorkerLedger& ledger = records_->ledgers[header->worker];
  if (header->number <= ledger.highest_number) return;
  ledger.highest_number = header->number;
  for (const LedgerRecord& record : records) check_entry(record);
  ledger.pending_updates[header->number] = {header->authority_version, std::move(records)};
}

void LedgerMonitor::check_entry(const LedgerRecord& record) {
  const std::set<TenureId>& tenures = records_->tenures;
  if (record.sa_id == 0 &&
      !(tenures.contains(record.inbound_mark) && tenures.contains(record.outbound_limit))) {
    cluster_.trace.report_violation(
        "ledger entry", "the entry of tenure {:#x} names lineage {:#x} and successor {:#x}",
        record.tenure, record.inbound_mark, record.outbound_limit);
  }
  if (!is_sa_entry(record.sa_id)) return;
  const std::uint64_t highest_number = records_->sas.at(record.sa_id).highest_sent_number;
  if (record.inbound_mark > highest_number) {
    cluster_.trace.report_violation(
        "ledger entry", "SA {:#x} has inbound_mark={}, but its device has sent only up to {}",
        record.sa_id, record.inbound_mark, highest_number);
  }
}

void LedgerMonitor::record_acknowledgement(const IncarnationId& witness, ByteSpan payload) {
  const std::optional<Acknowledgement> acknowledgement = parse_acknowledgement(payload);
  IPSECGW_CHECK(acknowledgement.has_value(), "a payload of {} bytes is no acknowledgement",
                payload.size());
  WorkerLedger& ledger = records_->ledgers[acknowledgement->worker];
  for (auto& [number, update] : ledger.pending_updates) {
    if (acknowledgement->received.contains(number)) update.witnesses.insert(witness);
  }
  apply_replicated_updates(ledger);
}

// An update may commit under any authority from the one that it was first sent with.
void LedgerMonitor::apply_replicated_updates(WorkerLedger& ledger) {
  std::erase_if(ledger.pending_updates, [&](const auto& entry) {
    const Update& update = entry.second;
    if (std::none_of(
            ledger.current_sets.lower_bound(update.authority_version), ledger.current_sets.end(),
            [&](const auto& set) { return has_write_quorum(set.second, update.witnesses); })) {
      return false;
    }
    ledger.adoptable_sets.insert(ledger.next_sets.extract(update.authority_version));
    for (const LedgerRecord& record : update.records) {
      if (!is_sa_entry(record.sa_id)) continue;
      Sa& sa = records_->sas.at(record.sa_id);
      sa.replicated_mark = std::max(sa.replicated_mark, record.inbound_mark);
      sa.replicated_limit = std::max(sa.replicated_limit, record.outbound_limit);
    }
    return true;
  });
}

void LedgerMonitor::handle_edge_datagram(const EdgeDatagram& datagram) {
  const peer::GatewayEndpoints& gateway = cluster_.edge.get_gateway();
  const ByteSpan payload = datagram.payload;
  if (datagram.source.address == gateway.vxlan.address) {
    if (has_vxlan_headers(payload)) check_delivery(payload.subspan(vxlan_headers_size));
    return;
  }
  const std::optional<esp::Header> header = parse_esp_header(payload);
  if (!header) return;
  if (datagram.source == gateway.nat_t) check_sent_packet(*header);
  if (datagram.destination == gateway.nat_t && !datagram.is_replay &&
      !record_inbound_packet(payload)) {
    records_->undecrypted_packets.emplace(header->spi, datagram.payload);
  }
}

bool LedgerMonitor::record_inbound_packet(ByteSpan packet) {
  const esp::Header header = *esp::parse_header(packet);
  Bytes output(packet.size());
  const auto& transforms = records_->inbound_transforms;
  for (auto entry = transforms.lower_bound({header.spi, 0});
       entry != transforms.end() && entry->first.first == header.spi; ++entry) {
    const SaId sa_id = entry->first.second;
    Sa& sa = records_->sas.at(sa_id);
    const std::uint64_t number = entry->second.uses_esn()
                                     ? infer_nearest_number(header, sa.highest_sent_number)
                                     : header.low_sequence_number;
    const auto inner_packet = entry->second.decrypt_packet(number, packet, output);
    if (!inner_packet && !esp::is_authentic(inner_packet.error())) continue;
    sa.highest_sent_number = std::max(sa.highest_sent_number, number);
    if (inner_packet) {
      records_->packets_by_payload_hash.emplace(
          hash_ip_payload(inner_packet->bytes, inner_packet->info), InboundPacket{sa_id, number});
    }
    return true;
  }
  return false;
}

// Two handshakes can give one SPI to several SAs, of which one must cover the packet.
void LedgerMonitor::check_sent_packet(const esp::Header& header) {
  cluster_.trace.count_event("sent packets checked against the ledger");
  const auto [begin, end] = records_->sas_by_outbound_spi.equal_range(header.spi);
  if (std::none_of(begin, end, [&](const auto& entry) {
        const Sa& sa = records_->sas.at(entry.second);
        return header.low_sequence_number < sa.replicated_limit || has_lacked_witnesses(sa) ||
               rely_on_adoptable_set(entry.second, &LedgerRecord::outbound_limit,
                                     std::uint64_t{header.low_sequence_number} + 1);
      })) {
    cluster_.trace.report_violation("P1", "no write quorum has reserved number {} of SPI {:#x}",
                                    header.low_sequence_number, header.spi);
  }
}

// Packets that the gateway generates, such as ICMP errors, have no number.
void LedgerMonitor::check_delivery(ByteSpan inner_packet) {
  const auto info = parse_ip_packet(inner_packet);
  if (!info) return;
  const auto [begin, end] =
      records_->packets_by_payload_hash.equal_range(hash_ip_payload(inner_packet, *info));
  if (begin == end) return;
  cluster_.trace.count_event("deliveries checked against the ledger");
  if (std::none_of(begin, end, [&](const auto& entry) {
        const Sa& sa = records_->sas.at(entry.second.sa_id);
        return entry.second.number <= sa.replicated_mark || has_lacked_witnesses(sa) ||
               rely_on_adoptable_set(entry.second.sa_id, &LedgerRecord::inbound_mark,
                                     entry.second.number);
      })) {
    cluster_.trace.report_violation(
        "P2", "number {} of SA {:#x} was delivered before a write quorum had its mark",
        begin->second.number, begin->second.sa_id);
  }
}

bool LedgerMonitor::rely_on_adoptable_set(SaId sa_id, std::uint64_t LedgerRecord::*field,
                                          std::uint64_t min_value) {
  const auto covers_packet = [&](const LedgerRecord& record) {
    return record.sa_id == sa_id && record.*field >= min_value;
  };
  for (const WorkerId& worker : records_->sas.at(sa_id).workers) {
    WorkerLedger& ledger = records_->ledgers.at(worker);
    if (ledger.current_sets.empty()) continue;
    const auto adoptable = ledger.adoptable_sets.find(ledger.current_sets.rbegin()->first);
    if (adoptable == ledger.adoptable_sets.end()) continue;
    for (const auto& [number, update] : ledger.pending_updates) {
      if (has_write_quorum(adoptable->second, update.witnesses) &&
          std::ranges::any_of(update.records, covers_packet)) {
        ledger.relied_version = adoptable->first;
        return true;
      }
    }
  }
  return false;
}

bool LedgerMonitor::has_lacked_witnesses(const Sa& sa) const {
  const bool has_lacked = std::ranges::any_of(sa.workers, [this](const WorkerId& worker) {
    return records_->ledgers.at(worker).has_lacked_witnesses;
  });
  if (has_lacked) cluster_.trace.count_event("packets of workers without witnesses");
  return has_lacked;
}

}  // namespace ipsecgw::simulator
