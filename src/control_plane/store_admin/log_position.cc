#include "control_plane/store_admin/log_position.h"

#include <endian.h>

#include <fstream>
#include <set>

#include "proto/store_admin.pb.h"

namespace ipsecgw {
namespace {

constexpr std::int64_t entry_record_type = 2;
constexpr std::int64_t snapshot_record_type = 5;
constexpr std::size_t max_record_size = std::size_t{64} << 20U;

// A frame starts with 64 little-endian bits: the record's size, and in the top byte its padding.
bool read_record(std::istream& file, proto::WalRecord& record) {
  std::uint64_t header = 0;
  if (!file.read(reinterpret_cast<char*>(&header), sizeof(header))) return false;
  header = le64toh(header);
  const std::size_t size = header << 8U >> 8U;
  const std::size_t padding_size = (header >> 56U) & 7U;
  if (size == 0 || size > max_record_size) return false;
  std::string frame(size + padding_size, '\0');
  return file.read(frame.data(), std::ssize(frame)) &&
         record.ParseFromArray(frame.data(), static_cast<int>(size));
}

}  // namespace

Expected<LogPosition> read_log_position(const std::filesystem::path& data_directory) {
  const std::filesystem::path directory = data_directory / "member" / "wal";
  std::error_code error;
  std::set<std::filesystem::path> segments;  // Their names sort in the order of writing.
  for (const auto& file : std::filesystem::directory_iterator(directory, error)) {
    if (file.path().extension() == ".wal") segments.insert(file.path());
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return make_error(ErrorCode::internal, "cannot read {}: {}", directory.string(),
                      error.message());
  }
  LogPosition last_entry;  // A later entry with a lower index truncates the log.
  LogPosition last_snapshot;
  for (const std::filesystem::path& segment : segments) {
    std::ifstream file(segment, std::ios::binary);
    if (!file) return make_system_error("cannot read " + segment.string());
    for (proto::WalRecord record; read_record(file, record);) {
      proto::WalEntry entry;
      proto::WalSnapshot snapshot;
      if (record.type() == entry_record_type && entry.ParseFromString(record.data())) {
        last_entry = {entry.term(), entry.index()};
      } else if (record.type() == snapshot_record_type && snapshot.ParseFromString(record.data())) {
        last_snapshot = {snapshot.term(), snapshot.index()};
      }
    }
  }
  return std::max(last_entry, last_snapshot);
}

}  // namespace ipsecgw
