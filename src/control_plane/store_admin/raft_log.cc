#include "control_plane/store_admin/raft_log.h"

#include <endian.h>

#include <boost/crc.hpp>
#include <fstream>
#include <map>

#include "proto/store_admin.pb.h"
#include "shared/common/file.h"

namespace ipsecgw {
namespace {

enum WalRecordType { metadata = 1, entry = 2, hard_state = 3, checksum = 4, snapshot = 5 };

constexpr std::size_t max_record_size = std::size_t{10} << 20U;
constexpr std::size_t max_snapshot_file_size = std::size_t{64} << 20U;
constexpr std::size_t max_segment_size = std::size_t{1} << 30U;
constexpr std::size_t sector_size = 512;

// Returns the CRC-32C of the bytes whose CRC-32C is crc, followed by data.
std::uint32_t extend_crc(std::uint32_t crc, std::string_view data) {
  std::uint32_t remainder = 0;  // Boost takes it with its bits reversed.
  for (unsigned bit = 0; bit < 32; ++bit) remainder = remainder << 1U | (~crc >> bit & 1U);
  boost::crc_optimal<32, 0x1EDC6F41, 0xFFFFFFFF, 0xFFFFFFFF, true, true> computer(remainder);
  computer.process_bytes(data.data(), data.size());
  return computer.checksum();
}

// As etcd, this takes a frame for torn if its part of any sector is still zero.
bool is_torn(std::string_view frame, std::size_t file_offset) {
  for (std::size_t size = sector_size - file_offset % sector_size; !frame.empty();
       size = sector_size) {
    if (frame.substr(0, size).find_first_not_of('\0') == std::string_view::npos) return true;
    frame.remove_prefix(std::min(size, frame.size()));
  }
  return false;
}

std::string encode_frame(const proto::WalRecord& record) {
  const std::uint64_t size = record.ByteSizeLong();
  const std::uint64_t padding_size = -size % sizeof(std::uint64_t);
  const std::uint64_t header =
      htole64(padding_size == 0 ? size : size | (0x80U | padding_size) << 56U);
  return std::string(reinterpret_cast<const char*>(&header), sizeof(header)) +
         record.SerializeAsString() + std::string(padding_size, '\0');
}

class LogReader {
 public:
  explicit LogReader(std::filesystem::path member_directory)
      : member_directory_(std::move(member_directory)) {}

  RaftLog read_log() {
    if (const Expected<void> status = read_segments(); !status)
      log_.damage = status.error().message;
    load_snapshot();
    if (log_.damage.empty() && first_index_ > log_.snapshot_index + 1) {
      log_.damage = fmt::format("no snapshot precedes log entry {}", first_index_);
    }
    replay_membership_changes();
    return log_;
  }

  // read_log() must precede it.
  Expected<void> commit_entries() const {
    // etcd would stop at its own removal, and no write after that has needed this member.
    const auto removal = std::find_if(
        changes_.upper_bound(log_.commit_index), changes_.end(), [this](const auto& change) {
          return change.second.type() == proto::WalMembershipChange::REMOVE &&
                 change.second.member_id() == log_.member_id;
        });
    const std::uint64_t index =
        removal == changes_.end() ? log_.position.index : removal->first - 1;
    if (!log_.damage.empty() || index <= log_.commit_index) return {};
    proto::WalHardState state = hard_state_;
    state.set_commit_index(index);
    proto::WalRecord record;
    record.set_type(hard_state);
    record.set_data(state.SerializeAsString());
    record.set_crc(extend_crc(crc_, record.data()));
    ASSIGN_OR_RETURN(std::string content, read_binary_file(last_segment_, max_segment_size));
    content.resize(last_segment_size_);
    return write_file_atomically(last_segment_, content + encode_frame(record));
  }

 private:
  Expected<void> read_segments() {
    const std::filesystem::path directory = member_directory_ / "wal";
    std::error_code error;
    std::set<std::filesystem::path> segments;  // Their names sort in the order of writing.
    for (const auto& file : std::filesystem::directory_iterator(directory, error)) {
      if (file.path().extension() == ".wal") segments.insert(file.path());
    }
    if (error && error != std::errc::no_such_file_or_directory) {
      return make_error(ErrorCode::internal, "cannot read {}: {}", directory.string(),
                        error.message());
    }
    for (const std::filesystem::path& segment : segments) {
      RETURN_IF_ERROR(read_segment(segment, /*is_last=*/segment == *segments.rbegin()));
    }
    return {};
  }

  // A frame starts with 64 little-endian bits: the record's size, and in the top byte its padding.
  Expected<void> read_segment(const std::filesystem::path& path, bool is_last) {
    std::ifstream file(path, std::ios::binary);
    if (!file) return make_system_error("cannot read " + path.string());
    std::size_t offset = 0;
    last_segment_ = path;
    last_segment_size_ = 0;
    for (std::uint64_t header = 0;
         file.read(reinterpret_cast<char*>(&header), sizeof(header)) && header != 0;) {
      offset += sizeof(header);
      header = le64toh(header);
      const std::size_t size = header << 8U >> 8U;
      std::string frame(size < max_record_size ? size + ((header >> 56U) & 7U) : 0, '\0');
      const bool is_whole = file.read(frame.data(), std::ssize(frame)).good();
      proto::WalRecord record;
      if (frame.empty() || !is_whole ||
          !record.ParseFromArray(frame.data(), static_cast<int>(size)) || !apply_record(record)) {
        if (is_last && !file.bad() && (!is_whole || is_torn(frame, offset))) return {};
        return make_error(ErrorCode::internal, "{} is damaged at byte {}", path.string(), offset);
      }
      offset += frame.size();
      last_segment_size_ = offset;
    }
    if (file.bad()) return make_system_error("cannot read " + path.string());
    return {};
  }

  // Returns false if record is invalid.
  bool apply_record(const proto::WalRecord& record) {
    if (record.type() == checksum) {  // It starts a segment, whose predecessor may be purged.
      const std::uint32_t previous_crc = std::exchange(crc_, record.crc());
      return previous_crc == 0 || previous_crc == crc_;
    }
    crc_ = extend_crc(crc_, record.data());
    if (crc_ != record.crc()) return false;
    if (proto::WalEntry message; record.type() == entry && message.ParseFromString(record.data())) {
      return append_entry(message);
    }
    if (proto::WalHardState message;
        record.type() == hard_state && message.ParseFromString(record.data())) {
      log_.commit_index = message.commit_index();
      hard_state_ = message;
      return true;
    }
    if (proto::WalSnapshot message;
        record.type() == snapshot && message.ParseFromString(record.data())) {
      snapshots_.insert({message.term(), message.index()});
      return true;
    }
    proto::WalMetadata message;
    if (record.type() != metadata || !message.ParseFromString(record.data())) return false;
    log_.cluster_id = message.cluster_id();
    log_.member_id = message.member_id();
    return true;
  }

  // An entry replaces those with its index or a higher one.
  bool append_entry(const proto::WalEntry& message) {
    if (message.index() > log_.position.index + 1 || message.index() < first_index_) {
      first_index_ = message.index();
    }
    log_.position = {message.term(), message.index()};
    changes_.erase(changes_.lower_bound(message.index()), changes_.end());
    return !message.is_membership_change() ||
           changes_[message.index()].ParseFromString(message.data());
  }

  // etcd takes the newest committed snapshot of the log whose file is intact.
  void load_snapshot() {
    for (auto position = snapshots_.rbegin(); position != snapshots_.rend(); ++position) {
      const auto content =
          read_binary_file(member_directory_ / fmt::format("snap/{:016x}-{:016x}.snap",
                                                           position->term, position->index),
                           max_snapshot_file_size);
      proto::RaftSnapshotFile file;
      proto::RaftSnapshot message;
      if (position->index > log_.commit_index || !content || !file.ParseFromString(*content) ||
          file.data().empty() || extend_crc(0, file.data()) != file.crc() ||
          !message.ParseFromString(file.data())) {
        continue;
      }
      const auto& voters = message.metadata().membership().voters();
      log_.latest_voters = {voters.begin(), voters.end()};
      log_.snapshot_index = position->index;
      log_.position = std::max(log_.position, *position);
      return;
    }
  }

  void replay_membership_changes() {
    log_.committed_voters = log_.latest_voters;
    std::set<std::uint64_t> removed_ids;  // etcd rejects the promotion of a removed learner.
    for (const auto& [index, change] : changes_) {
      const bool is_removal = change.type() == proto::WalMembershipChange::REMOVE;
      log_.is_forced = is_removal && change.request_id() == 0;
      if (index <= log_.snapshot_index) continue;
      if (is_removal) {
        log_.latest_voters.erase(change.member_id());
        removed_ids.insert(change.member_id());
      } else if (change.type() == proto::WalMembershipChange::ADD_VOTER &&
                 !removed_ids.contains(change.member_id())) {
        log_.latest_voters.insert(change.member_id());
      }
      if (index <= log_.commit_index) log_.committed_voters = log_.latest_voters;
    }
  }

  std::filesystem::path member_directory_;
  RaftLog log_;
  proto::WalHardState hard_state_;  // Its unknown fields are the term and the vote.
  std::filesystem::path last_segment_;
  std::size_t last_segment_size_ = 0;  // Up to the end of its last valid record.
  std::uint32_t crc_ = 0;
  std::uint64_t first_index_ = 0;  // Of the entries after the last gap.
  std::set<LogPosition> snapshots_;
  std::map<std::uint64_t, proto::WalMembershipChange> changes_;  // By log index.
};

}  // namespace

RaftLog read_raft_log(const std::filesystem::path& member_directory) {
  return LogReader(member_directory).read_log();
}

Expected<void> commit_raft_log(const std::filesystem::path& member_directory) {
  LogReader reader(member_directory);
  reader.read_log();
  return reader.commit_entries();
}

}  // namespace ipsecgw
