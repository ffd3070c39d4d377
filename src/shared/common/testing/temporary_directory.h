#pragma once

#include <cstdlib>
#include <filesystem>

#include "shared/common/file.h"

namespace ipsecgw {

// A new directory that the destructor removes with its content.
class TemporaryDirectory {
 public:
  TemporaryDirectory() {
    std::string path = std::filesystem::temp_directory_path() / "ipsecgw-test-XXXXXX";
    IPSECGW_CHECK(mkdtemp(path.data()) != nullptr, "cannot create {}", path);
    path_ = path;
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

  // Returns the path of the file.
  std::filesystem::path write_file(std::string_view name, std::string_view content) const {
    const Expected<void> status = write_file_atomically(path_ / name, content);
    IPSECGW_CHECK(status, "{}", status.error().to_string());
    return path_ / name;
  }

 private:
  std::filesystem::path path_;
};

}  // namespace ipsecgw
