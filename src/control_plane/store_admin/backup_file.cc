#include "control_plane/store_admin/backup_file.h"

#include <fcntl.h>
#include <google/protobuf/io/zero_copy_stream_impl.h>
#include <google/protobuf/wire_format_lite.h>
#include <sys/stat.h>

#include "control_plane/migration/backup_migration.h"
#include "control_plane/store/record_key.h"
#include "shared/common/file.h"
#include "shared/common/file_descriptor.h"
#include "shared/common/text.h"
#include "shared/crypto/sha256_stream.h"

namespace ipsecgw {
namespace {

namespace io = google::protobuf::io;

constexpr std::string_view signature = "ipsecgw backup ";
constexpr std::string_view version = "2";
constexpr std::size_t header_size = signature.size() + version.size() + 1;
constexpr std::size_t checksum_size = 32;
constexpr int chunk_size = 4 << 20;  // A chunk ends with the record that reaches it.

void add_to_summary(const proto::Backup& chunk, BackupSummary& summary) {
  const auto count_records = [&](std::string_view table_name) {
    return std::ranges::count_if(chunk.records(),
                                 [prefix = get_table_prefix(table_name)](const auto& record) {
                                   return record.key().starts_with(prefix);
                                 });
  };
  summary.tenant_count += count_records("tenants");
  summary.network_count += count_records("networks");
  summary.tunnel_count += count_records("tunnels");
}

Expected<void> append_bytes(const FileDescriptor& file, const std::string& name,
                            std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(write(file.get_value(), bytes.data(), bytes.size()));
    if (size < 0) return make_system_error("cannot write " + name);
    bytes.remove_prefix(size);
  }
  return {};
}

Expected<BackupSummary> write_backup_content(const FileDescriptor& file, const std::string& name,
                                             const BackupStream& backup) {
  crypto::Sha256Stream checksum;
  const auto append_content = [&](const std::string& bytes) {
    checksum.add_bytes(as_byte_span(bytes));
    return append_bytes(file, name, bytes);
  };
  BackupSummary summary{.revision = backup.header.revision()};
  RETURN_IF_ERROR(append_content(
      fmt::format("{}{}\n{}", signature, version, backup.header.SerializeAsString())));
  RETURN_IF_ERROR(backup.visit_chunks([&](const proto::Backup& chunk) {
    add_to_summary(chunk, summary);
    return append_content(chunk.SerializeAsString());
  }));
  RETURN_IF_ERROR(append_bytes(file, name, copy_to_string(checksum.finish_digest())));
  if (fsync(file.get_value()) != 0) return make_system_error("cannot write " + name);
  return summary;
}

// Returns a file with the content of path, in which the reader can seek.
Expected<FileDescriptor> open_seekable_file(const std::string& path) {
  FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status {};
  if (!file.is_open() || fstat(file.get_value(), &status) != 0) {
    return make_system_error("cannot read " + path);
  }
  if (S_ISREG(status.st_mode)) return file;
  std::error_code error;
  const std::string directory = std::filesystem::temp_directory_path(error).string();
  const std::string copy_name = fmt::format("a copy of {} in {}", path, directory);
  FileDescriptor copy(open(directory.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
  if (!copy.is_open()) return make_system_error("cannot write " + copy_name);
  std::string buffer(chunk_size, '\0');
  for (bool is_first_read = true;; is_first_read = false) {
    const ssize_t size = TEMP_FAILURE_RETRY(read(file.get_value(), buffer.data(), buffer.size()));
    if (size < 0) return make_system_error("cannot read " + path);
    const std::string_view bytes(buffer.data(), size);
    RETURN_IF_ERROR(append_bytes(copy, copy_name, bytes));
    // An input that is no backup may be endless.
    if (size == 0 || (is_first_read && !signature.starts_with(bytes.substr(0, signature.size())))) {
      return copy;
    }
  }
}

class BackupFileReader {
 public:
  BackupFileReader(std::string path, FileDescriptor file)
      : path_(std::move(path)),
        file_(std::move(file)),
        file_size_(std::max<off_t>(lseek(file_.get_value(), 0, SEEK_END), 0)) {}

  [[nodiscard]] Expected<std::string> read_version() const {
    constexpr std::size_t max_line_size = 64;
    ASSIGN_OR_RETURN(const std::string text, read_bytes(0, std::min(file_size_, max_line_size)));
    if (!text.starts_with(signature) || file_size_ < header_size + checksum_size) {
      return make_error(ErrorCode::invalid_argument, "{} is not a file of `ipsecgw store backup`",
                        path_);
    }
    return text.substr(0, text.find('\n')).substr(signature.size());
  }

  [[nodiscard]] Expected<void> verify_checksum() const {
    const std::size_t content_size = file_size_ - checksum_size;
    crypto::Sha256Stream checksum;
    for (std::size_t offset = 0; offset < content_size; offset += chunk_size) {
      ASSIGN_OR_RETURN(
          const std::string bytes,
          read_bytes(offset, std::min<std::size_t>(chunk_size, content_size - offset)));
      checksum.add_bytes(as_byte_span(bytes));
    }
    ASSIGN_OR_RETURN(const std::string stored, read_bytes(content_size, checksum_size));
    if (stored != copy_to_string(checksum.finish_digest())) return make_corruption_error();
    return {};
  }

  // The chunks also have the other fields of the message.
  [[nodiscard]] Expected<void> visit_chunks(const BackupChunkVisitor& visit_chunk) const {
    if (lseek(file_.get_value(), header_size, SEEK_SET) < 0) {
      return make_system_error("cannot read " + path_);
    }
    const auto message_size = static_cast<std::int64_t>(file_size_ - header_size - checksum_size);
    io::FileInputStream file_stream(file_.get_value(), chunk_size);
    for (io::LimitingInputStream input(&file_stream, message_size);
         input.ByteCount() < message_size;) {
      std::string fields;
      proto::Backup chunk;
      if (!copy_fields(input, message_size - input.ByteCount(), fields) ||
          !chunk.ParseFromString(fields)) {
        return make_corruption_error();
      }
      RETURN_IF_ERROR(visit_chunk(std::move(chunk)));
    }
    return {};
  }

 private:
  // Copies the whole fields of the next chunk. input has remaining_size bytes.
  static bool copy_fields(io::ZeroCopyInputStream& input, std::int64_t remaining_size,
                          std::string& fields) {
    io::CodedInputStream decoder(&input);
    io::StringOutputStream output(&fields);
    io::CodedOutputStream encoder(&output);
    while (decoder.CurrentPosition() < std::min<std::int64_t>(remaining_size, chunk_size)) {
      if (!google::protobuf::internal::WireFormatLite::SkipField(&decoder, decoder.ReadTag(),
                                                                 &encoder)) {
        return false;
      }
    }
    return true;
  }

  [[nodiscard]] Expected<std::string> read_bytes(std::size_t offset, std::size_t size) const {
    std::string bytes(size, '\0');
    const ssize_t read_size = TEMP_FAILURE_RETRY(
        pread(file_.get_value(), bytes.data(), size, static_cast<off_t>(offset)));
    if (read_size < 0) return make_system_error("cannot read " + path_);
    bytes.resize(read_size);
    return bytes;
  }

  [[nodiscard]] tl::unexpected<Error> make_corruption_error() const {
    return make_error(ErrorCode::invalid_argument, "{} is truncated or corrupt", path_);
  }

  std::string path_;
  FileDescriptor file_;
  std::size_t file_size_;
};

}  // namespace

Expected<BackupSummary> write_backup_file(const std::filesystem::path& path,
                                          const BackupStream& backup) {
  std::string temporary_path = path.string() + ".XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file.is_open()) return make_system_error("cannot write " + path.string());
  Expected<BackupSummary> summary =
      write_backup_content(file, path.string(), backup).and_then([&](const BackupSummary& written) {
        return rename_durably(temporary_path, path).map([&] { return written; });
      });
  if (!summary) unlink(temporary_path.c_str());
  return summary;
}

Expected<BackupFile> open_backup_file(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(FileDescriptor descriptor, open_seekable_file(path.string()));
  const auto reader = std::make_shared<BackupFileReader>(path.string(), std::move(descriptor));
  ASSIGN_OR_RETURN(const std::string file_version, reader->read_version());
  const bool needs_migration = file_version == migration::legacy_backup_version;
  if (file_version != version && !needs_migration) {
    return make_error(ErrorCode::invalid_argument, "{} has backup version {}, expected {}",
                      path.string(), quote_text(file_version), version);
  }
  RETURN_IF_ERROR(reader->verify_checksum());
  BackupFile file;
  proto::Backup backup;
  RETURN_IF_ERROR(reader->visit_chunks([&](proto::Backup chunk) {
    if (!needs_migration) {
      add_to_summary(chunk, file.summary);
      chunk.clear_records();
    }
    backup.MergeFrom(chunk);
    return Expected<void>();
  }));
  file.summary.revision = backup.revision();
  if (needs_migration) {
    migration::migrate_backup(backup);
    add_to_summary(backup, file.summary);
    file.stream = make_backup_stream(std::move(backup));
  } else {
    file.stream = {std::move(backup), std::bind_front(&BackupFileReader::visit_chunks, reader)};
  }
  return file;
}

}  // namespace ipsecgw
