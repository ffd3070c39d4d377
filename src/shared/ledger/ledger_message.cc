#include "shared/ledger/ledger_message.h"

#include "shared/ledger/field_cursor.h"

namespace ipsecgw {
namespace {

constexpr std::uint8_t serial_number_flag = 0x80;

// Parses the record at the start of input. Returns false if it is malformed.
[[gnu::always_inline]] inline bool parse_record(ByteSpan input, LedgerRecord& record) {
  if (input.size() < LedgerRecord::size_before_address) return false;
  ReadCursor cursor(input.data());
  record.tenure = cursor.read_integer<TenureId>();
  record.sa_id = cursor.read_integer<SaId>();
  record.inbound_mark = cursor.read_integer<std::uint64_t>();
  record.outbound_limit = cursor.read_integer<std::uint64_t>();
  record.peer.port = cursor.read_integer<std::uint16_t>();
  const auto family_and_flag = cursor.read_integer<std::uint8_t>();
  const AddressFamily family{
      static_cast<std::uint8_t>(family_and_flag & (serial_number_flag - 1U))};
  const ByteSpan address = input.subspan(LedgerRecord::size_before_address);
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
  cursor.write_integer(static_cast<std::uint8_t>(header.is_unanswered));
}

void append_record(const LedgerRecord& record, Bytes& payload) {
  const std::size_t offset = payload.size();
  payload.resize(offset + record.get_encoded_size());
  std::ignore =
      write_record(record, /*has_serial_number=*/true, std::span(payload).subspan(offset));
}

std::size_t write_record(const LedgerRecord& record, bool has_serial_number,
                         MutableByteSpan output) {
  const std::uint64_t serial_number = has_serial_number ? record.serial_number : 0;
  const ByteSpan address = record.peer.address.get_bytes();
  const std::size_t size = LedgerRecord::size_before_address + address.size() +
                           (serial_number != 0 ? sizeof(serial_number) : 0);
  if (size > output.size()) return 0;
  WriteCursor cursor(output.data());
  cursor.write_integer(record.tenure);
  cursor.write_integer(record.sa_id);
  cursor.write_integer(record.inbound_mark);
  cursor.write_integer(record.outbound_limit);
  cursor.write_integer(record.peer.port);
  const auto family = static_cast<std::uint8_t>(record.peer.address.get_family());
  cursor.write_integer<std::uint8_t>(serial_number != 0 ? family | serial_number_flag : family);
  // A constant size needs no call of memmove.
  if (record.peer.address.is_ipv4()) {
    cursor.write_bytes(address.first<IpAddress::ipv4_size>());
  } else {
    cursor.write_bytes(address.first<IpAddress::ipv6_size>());
  }
  if (serial_number != 0) cursor.write_integer(serial_number);
  return size;
}

std::optional<UpdateHeader> parse_update(ByteSpan payload, std::vector<LedgerRecord>& records) {
  records.clear();
  if (payload.size() < UpdateHeader::encoded_size || payload[UpdateHeader::encoded_size - 1] > 1) {
    return std::nullopt;
  }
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
                      .authority_version = cursor.read_integer<std::uint32_t>(),
                      .is_unanswered = cursor.read_integer<std::uint8_t>() != 0};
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
