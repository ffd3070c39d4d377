#include "shared/common/file.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <cerrno>

#include "shared/common/file_descriptor.h"
#include "shared/common/text.h"

namespace ipsecgw {
namespace {

constexpr std::string_view byte_order_mark = "\xef\xbb\xbf";

bool write_content(const FileDescriptor& file, std::string_view content) {
  while (!content.empty()) {
    const ssize_t size =
        TEMP_FAILURE_RETRY(write(file.get_value(), content.data(), content.size()));
    if (size < 0) return false;
    content.remove_prefix(size);
  }
  return true;
}

}  // namespace

Expected<std::string> read_binary_file(const std::filesystem::path& path, std::size_t max_size) {
  const std::string operation = "cannot read " + path.string();
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open()) return make_system_error(operation);
  // Reading straight into the heap leaves no copy of a secret on the stack.
  constexpr std::size_t chunk_size = 16384;
  std::string content;
  for (ssize_t read_size = 1; read_size > 0 && content.size() <= max_size;) {
    const std::size_t offset = content.size();
    content.resize(offset + chunk_size);
    read_size = TEMP_FAILURE_RETRY(read(file.get_value(), content.data() + offset, chunk_size));
    if (read_size < 0) return make_system_error(operation);
    content.resize(offset + read_size);
  }
  if (content.size() > max_size) {
    return make_error(ErrorCode::invalid_argument, "{} exceeds the limit of {} bytes",
                      path.string(), max_size);
  }
  return content;
}

Expected<std::string> read_text_file(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(std::string content, read_binary_file(path, max_text_file_size));
  if (content.find('\0') != std::string::npos) {
    return make_error(ErrorCode::invalid_argument, "{} contains a NUL byte; save it as UTF-8 text",
                      path.string());
  }
  if (content.starts_with(byte_order_mark)) content.erase(0, byte_order_mark.size());
  return content;
}

Expected<SecretBytes> read_secret_file(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(std::string content, read_text_file(path));
  SecretBytes secret = copy_to_secret(as_byte_span(trim_whitespace(content)));
  explicit_bzero(content.data(), content.size());
  if (secret.empty() || as_string_view(secret).find_first_of("\r\n") != std::string_view::npos) {
    return make_error(ErrorCode::invalid_argument, "{} must have one line of text, but has {}",
                      path.string(), secret.empty() ? "none" : "several");
  }
  return secret;
}

Expected<void> write_file_atomically(const std::filesystem::path& path, std::string_view content,
                                     unsigned mode) {
  const std::string operation = "cannot write " + path.string();
  std::string temporary_path = path.string() + ".XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file.is_open()) return make_system_error(operation);
  if (fchmod(file.get_value(), mode) != 0 || !write_content(file, content) ||
      fsync(file.get_value()) != 0 || rename(temporary_path.c_str(), path.c_str()) != 0) {
    auto error = make_system_error(operation);
    unlink(temporary_path.c_str());
    return error;
  }
  return {};
}

Expected<void> rename_durably(const std::filesystem::path& source,
                              const std::filesystem::path& target, unsigned flags) {
  const std::string operation = "cannot create " + target.string();
  const FileDescriptor parent(open((target.parent_path() / ".").c_str(), O_RDONLY | O_CLOEXEC));
  if (!parent.is_open() ||
      renameat2(AT_FDCWD, source.c_str(), AT_FDCWD, target.c_str(), flags) != 0 ||
      fsync(parent.get_value()) != 0) {
    return make_system_error(operation);
  }
  return {};
}

Expected<void> create_private_directory(const std::filesystem::path& path) {
  std::error_code error;
  if (path.has_parent_path() && !std::filesystem::exists(path.parent_path(), error)) {
    RETURN_IF_ERROR(create_private_directory(path.parent_path()));
  }
  if (std::filesystem::create_directory(path, error)) {
    std::filesystem::permissions(path, std::filesystem::perms::owner_all, error);
  }
  if (!error) return {};
  return make_error(ErrorCode::internal, "cannot create {}: {}", path.string(), error.message());
}

Expected<void> raise_open_file_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return make_system_error("getrlimit");
  limit.rlim_cur = limit.rlim_max;
  if (setrlimit(RLIMIT_NOFILE, &limit) != 0) return make_system_error("setrlimit");
  return {};
}

}  // namespace ipsecgw
