#include "control_plane/dashboard/static_files.h"

#include <array>
#include <utility>

namespace ipsecgw {
namespace {

using TextPair = std::pair<std::string_view, std::string_view>;

// Each file's name and content.
constexpr auto embedded_files = std::to_array<TextPair>({
#include "embedded_files.inc"
});

constexpr auto content_types = std::to_array<TextPair>({{".css", "text/css; charset=utf-8"},
                                                        {".html", "text/html; charset=utf-8"},
                                                        {".js", "text/javascript; charset=utf-8"},
                                                        {".svg", "image/svg+xml"}});

}  // namespace

std::optional<StaticFile> find_static_file(std::string_view target) {
  constexpr std::string_view prefix = "/dashboard/";
  const std::string_view path = target.substr(0, target.find('?'));
  if (path != "/" && !path.starts_with(prefix)) return std::nullopt;
  const std::string_view requested_name = path == "/" ? "index.html" : path.substr(prefix.size());
  for (const auto& [name, content] : embedded_files) {
    if (name != requested_name) continue;
    for (const auto& [extension, content_type] : content_types) {
      if (name.ends_with(extension)) return StaticFile{content_type, content};
    }
  }
  return std::nullopt;
}

}  // namespace ipsecgw
