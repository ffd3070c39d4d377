#include "shared/ledger/ledger_message.h"

#include "shared/ledger/field_cursor.h"

namespace ipsecgw {
namespace {

constexpr std::size_t record_size_before_address = 35;
constexpr std::uint8_t serial_number_flag = 0x80;

// Parses the record at the start of input. Returns false if it is malformed.
bool parse_record(ByteSpan input, LedgerRecord& record) {
  if (input.size() < record_size_before_address) return false;
  ReadCursor cursor(input.data());
  record.tenure = cursor.read_integer<TenureId>();
  record.sa_id = cursor.read_integer<SaId>();
  record.inbound_mark = cursor.read_integer<std::uint64_t>();
  record.outbound_limit = cursor.read_integer<std::uint64_t>();
  record.peer.port = cursor.read_integer<std::uint16_t>();
  const auto family_and_flag = cursor.read_integer<std::uint8_t>();
  const AddressFamily family{
      static_cast<std::uint8_t>(family_and_flag & (serial_number_flag - 1U))};
  const ByteSpan address = input.subspan(record_size_before_address);
  if (family == AddressFamily::ipv4 && address.size() >= IpAddress::ipv4_size) {
    record.peer.address = IpAddress::read_ipv4(address.data());
  } else if (family == AddressFamily::ipv6 && address.size() >= IpAddress::ipv6_size) {
    record.peer.address = IpAddress::read_ipv6(address.data());
  } else {
    return false;
  }
  if ((family_and_flag & serial_number_flag) == 0) return true;
  const ByteSpan rest = input.subspan(record.get_encoded_size());
  if (rest.size() < sizeof(record.serial_number)) return false;
  record.serial_number = read_big_endian<std::uint64_t>(rest.data());
  return record.serial_number != 0;
}

}  // namespace

std::size_t LedgerRecord::get_encoded_size() const {
  return record_size_before_address + peer.address.get_bytes().size() +
         (serial_number != 0 ? sizeof(serial_number) : 0);
}

void LedgerRecord::merge_counters(const LedgerRecord& other) {
  if (other.sa_id == session_entry_id) [[unlikely]] {
    if (other.inbound_mark > inbound_mark) outbound_limit = other.outbound_limit;
    inbound_mark = std::max(inbound_mark, other.inbound_mark);
    return;
  }
  if (other.inbound_mark > inbound_mark) {
    inbound_mark = other.inbound_mark;
    peer = other.peer;
  } else if (other.inbound_mark == inbound_mark && other.peer.port == 0) {
    peer = {};
  }
  outbound_limit = std::max(outbound_limit, other.outbound_limit);
  serial_number = std::max(serial_number, other.serial_number);
}

void UpdateSet::merge_numbers(const UpdateSet& other) {
  const UpdateNumber merged_highest = std::max(highest, other.highest);
  const auto align_bitmap = [merged_highest](const UpdateSet& set) {
    const UpdateNumber distance = merged_highest - set.highest;
    return distance < update_window_size ? set.bitmap << distance : 0;
  };
  *this = {merged_highest, align_bitmap(*this) | align_bitmap(other)};
}

void write_update_header(const UpdateHeader& header, MutableByteSpan payload) {
  WriteCursor cursor(payload.data());
  cursor.write_worker_id(header.worker);
  cursor.write_integer(header.plan_version);
  cursor.write_integer(header.number);
  cursor.write_integer(header.round);
  cursor.write_integer(header.checkpoint_round);
  cursor.write_integer(header.authority_version);
}

void append_record(const LedgerRecord& record, Bytes& payload) {
  const std::size_t offset = payload.size();
  payload.resize(offset + record.get_encoded_size());
  WriteCursor cursor(&payload[offset]);
  cursor.write_integer(record.tenure);
  cursor.write_integer(record.sa_id);
  cursor.write_integer(record.inbound_mark);
  cursor.write_integer(record.outbound_limit);
  cursor.write_integer(record.peer.port);
  const auto family = static_cast<std::uint8_t>(record.peer.address.get_family());
  cursor.write_integer<std::uint8_t>(record.serial_number != 0 ? family | serial_number_flag
                                                               : family);
  cursor.write_bytes(record.peer.address.get_bytes());
  if (record.serial_number != 0) cursor.write_integer(record.serial_number);
}

std::optional<UpdateHeader> parse_update(ByteSpan payload, std::vector<LedgerRecord>& records) {
  records.clear();
  if (payload.size() < UpdateHeader::encoded_size) return std::nullopt;
  for (ByteSpan input = payload.subspan(UpdateHeader::encoded_size); !input.empty();) {
    if (!parse_record(input, records.emplace_back())) return std::nullopt;
    input = input.subspan(records.back().get_encoded_size());
  }
  ReadCursor cursor(payload.data());
  return UpdateHeader{.worker = cursor.read_worker_id(),
                      .plan_version = cursor.read_integer<std::uint64_t>(),
                      .number = cursor.read_integer<UpdateNumber>(),
                      .round = cursor.read_integer<LedgerRound>(),
                      .checkpoint_round = cursor.read_integer<LedgerRound>(),
                      .authority_version = cursor.read_integer<std::uint32_t>()};
}

std::array<std::uint8_t, Acknowledgement::encoded_size> encode_acknowledgement(
    const Acknowledgement& acknowledgement) {
  std::array<std::uint8_t, Acknowledgement::encoded_size> payload{};
  WriteCursor cursor(payload.data());
  cursor.write_worker_id(acknowledgement.worker);
  cursor.write_integer(acknowledgement.plan_version);
  cursor.write_integer(acknowledgement.received.highest);
  cursor.write_integer(acknowledgement.received.bitmap);
  cursor.write_integer(static_cast<std::uint8_t>(acknowledgement.kind));
  return payload;
}

std::optional<Acknowledgement> parse_acknowledgement(ByteSpan payload) {
  if (payload.size() != Acknowledgement::encoded_size ||
      AcknowledgementKind{payload.back()} > AcknowledgementKind::silent_owner)
    return std::nullopt;
  ReadCursor cursor(payload.data());
  return Acknowledgement{.worker = cursor.read_worker_id(),
                         .plan_version = cursor.read_integer<std::uint64_t>(),
                         .received = {.highest = cursor.read_integer<UpdateNumber>(),
                                      .bitmap = cursor.read_integer<std::uint64_t>()},
                         .kind = AcknowledgementKind{cursor.read_integer<std::uint8_t>()}};
}

}  // namespace ipsecgw
