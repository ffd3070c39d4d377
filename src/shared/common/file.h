// Whole-file reads and writes. Every error names the path.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "shared/common/error.h"
#include "shared/common/secret.h"

namespace ipsecgw {

inline constexpr std::size_t max_text_file_size = std::size_t{1} << 20;

// Fails if the file has more than max_size bytes. path may be a pipe.
[[nodiscard]] Expected<std::string> read_binary_file(const std::filesystem::path& path,
                                                     std::size_t max_size);

// Returns the content without a UTF-8 byte order mark. path may be a pipe. Fails if the file has
// more than max_text_file_size bytes or contains a NUL byte, as UTF-16 text does.
[[nodiscard]] Expected<std::string> read_text_file(const std::filesystem::path& path);

// Returns the only nonblank line of a text file, without surrounding whitespace.
[[nodiscard]] Expected<SecretBytes> read_secret_file(const std::filesystem::path& path);

// Replaces path, so that a reader sees either the old or the new content, also after a power loss.
// The file never has more permissions than mode.
[[nodiscard]] Expected<void> write_file_atomically(const std::filesystem::path& path,
                                                   std::string_view content, unsigned mode = 0600);

// Renames a file or directory within its parent directory, and syncs that directory. flags are
// those of renameat2().
[[nodiscard]] Expected<void> rename_durably(const std::filesystem::path& source,
                                            const std::filesystem::path& target,
                                            unsigned flags = 0);

// Creates path, and any missing parents, unless it exists. Only its owner can enter a new path.
[[nodiscard]] Expected<void> create_private_directory(const std::filesystem::path& path);

// Lets this process open as many files and sockets as its hard limit allows.
[[nodiscard]] Expected<void> raise_open_file_limit();

}  // namespace ipsecgw
