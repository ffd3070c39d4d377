// The payloads that a worker and its witnesses exchange. Integers are in network byte order.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <utility>
#include <vector>

#include "shared/common/address.h"
#include "shared/common/identifiers.h"
#include "shared/common/tenure.h"

namespace ipsecgw {

// Numbers the group commits of one worker, from 1.
using LedgerRound = std::uint64_t;

// Numbers the update datagrams of one worker, from 1. A round has one or more.
using UpdateNumber = std::uint64_t;

// The most updates that a worker has in flight, so one acknowledgement describes them all.
inline constexpr std::size_t update_window_size = 64;

// Names an entry of a ledger. With an sa_id of zero, that is the entry of the tenure itself.
using LedgerKey = std::pair<TenureId, SaId>;

// The sa_id of the entry that names a tenure's session record. Its inbound_mark is the record's
// version. Its outbound_limit is the record's ID, which follows the mark and need not grow.
inline constexpr SaId session_entry_id = UINT64_MAX;

[[nodiscard]] constexpr bool is_sa_entry(SaId sa_id) {
  return sa_id != 0 && sa_id != session_entry_id;
}

// tenure (8) | sa_id (8) | inbound_mark (8) | outbound_limit (8) | port (2) | family and flag (1) |
// address (4 or 16) | serial_number (8), unless it is zero
//
// Each number only grows. A tenure's own entry has the lineage of its TenureRecord as inbound_mark,
// the successor as outbound_limit, and the deletion watermark as serial_number.
struct LedgerRecord {
  static constexpr std::size_t size_before_address = 35;

  TenureId tenure = 0;
  SaId sa_id = 0;
  std::uint64_t inbound_mark = 0;
  std::uint64_t outbound_limit = 0;
  std::uint64_t serial_number = 0;  // Of the SA's origin.
  Endpoint peer;  // Source of the packet that set inbound_mark. Port 0 means unknown.

  [[nodiscard]] LedgerKey get_key() const { return {tenure, sa_id}; }
  [[nodiscard]] std::size_t get_encoded_size() const {
    return size_before_address + peer.address.get_bytes().size() +
           (serial_number != 0 ? sizeof(serial_number) : 0);
  }
  // Takes the maximum of each number, and the peer of the higher inbound_mark. With equal marks, a
  // cleared peer is the later value. other.sa_id says whether it is a session entry.
  void merge_counters(const LedgerRecord& other) {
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
  bool operator==(const LedgerRecord&) const = default;
};

// The witness sets of which a claimant needs a seal quorum. The owner decides that, not the store,
// which could name a set that the owner has left. It changes sets as in Raft's joint consensus.
//
// Its version increases with each change. A proto::AuthorityNotice tells a witness the members.
struct LedgerAuthority {
  std::uint32_t version = 0;
  // From get_witness_set_id(). Zero means none.
  std::uint64_t current_set_id = 0;
  std::uint64_t next_set_id =
      0;  // Set from the start of the copy until both sets have committed it.
};

// owner (16) | worker index (4) | plan_version (8) | number (8) | round (8) | checkpoint_round (8)
// | authority_version (4) | is_unanswered (1), followed by any number of records. A heartbeat has
// number 0 and no record.
struct UpdateHeader {
  static constexpr std::size_t encoded_size = 57;

  WorkerId worker;
  std::uint64_t plan_version = 0;  // Of the worker's WitnessPlan.
  UpdateNumber number = 0;
  LedgerRound round = 0;
  LedgerRound checkpoint_round = 0;  // A committed round that carried every entry, or zero.
  std::uint32_t authority_version =
      0;  // A witness that knows only older ones acknowledges nothing.
  // No witness has answered the worker for failure_timeout. It may still send, but it forwards
  // nothing, so such an update does not end its silence.
  bool is_unanswered = false;

  bool operator==(const UpdateHeader&) const = default;
};

// A set of update numbers that forgets those update_window_size or more below the highest.
struct UpdateSet {
  UpdateNumber highest = 0;
  std::uint64_t bitmap = 0;  // Bit i stands for highest - i.

  [[nodiscard]] bool contains(UpdateNumber number) const {
    return highest - number < update_window_size && ((bitmap >> (highest - number)) & 1U) != 0;
  }
  void merge_numbers(const UpdateSet& other);
  bool operator==(const UpdateSet&) const = default;
};

enum class AcknowledgementKind : std::uint8_t {
  accepted,
  sealed,
  unknown_authority,
  // Not an answer. It makes the owner repeat a retirement that was lost.
  silent_owner,
};

// owner (16) | worker index (4) | plan_version (8) | highest (8) | bitmap (8) | kind (1)
struct Acknowledgement {
  static constexpr std::size_t encoded_size = 45;

  WorkerId worker;
  // Both are set only for the kind accepted.
  std::uint64_t plan_version = 0;  // The highest in any update of this worker.
  UpdateSet received;
  AcknowledgementKind kind = AcknowledgementKind::accepted;

  bool operator==(const Acknowledgement&) const = default;
};

// Overwrites the first UpdateHeader::encoded_size bytes of payload.
void write_update_header(const UpdateHeader& header, MutableByteSpan payload);
void append_record(const LedgerRecord& record, Bytes& payload);
// Writes record at the start of output, with its serial number only if has_serial_number. Returns
// the size, or zero if output is too short.
[[nodiscard]] std::size_t write_record(const LedgerRecord& record, bool has_serial_number,
                                       MutableByteSpan output);
// Replaces the contents of records. Returns nullopt if any part of payload is malformed.
[[nodiscard]] std::optional<UpdateHeader> parse_update(ByteSpan payload,
                                                       std::vector<LedgerRecord>& records);

[[nodiscard]] std::array<std::uint8_t, Acknowledgement::encoded_size> encode_acknowledgement(
    const Acknowledgement& acknowledgement);
[[nodiscard]] std::optional<Acknowledgement> parse_acknowledgement(ByteSpan payload);

}  // namespace ipsecgw
