// The dashboard's files, which are embedded in the executable. They contain no cluster data.
#pragma once

#include <optional>
#include <string_view>

namespace ipsecgw {

// The page can load only its own files, call only its own server, and never parse text as markup.
inline constexpr std::string_view dashboard_security_policy =
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
    "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
    "require-trusted-types-for 'script'; trusted-types 'none'";

struct StaticFile {
  std::string_view content_type;
  std::string_view content;
};

// target is that of an HTTP request: "/" for the page, or "/dashboard/NAME". A query is ignored.
[[nodiscard]] std::optional<StaticFile> find_static_file(std::string_view target);

}  // namespace ipsecgw
