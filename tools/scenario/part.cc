#include "scenario/part.h"

#include "shared/common/field_reader.h"
#include "shared/common/text.h"

namespace ipsecgw::scenario {
namespace {

constexpr std::uint32_t max_part_count = 1000;

std::uint32_t compute_share(std::uint32_t total, const Part& part) {
  return total / part.count + (part.index < total % part.count ? 1 : 0);
}

}  // namespace

Expected<Part> Part::parse(std::string_view text) {
  const std::size_t separator = text.find('/');
  if (separator == std::string_view::npos) {
    return make_error(ErrorCode::invalid_argument, "expected NUMBER/COUNT, such as 2/8, got {}",
                      quote_text(text));
  }
  using Parser = IntegerParser<std::uint32_t>;
  ASSIGN_OR_RETURN(const auto count, (Parser{1, max_part_count}(text.substr(separator + 1))));
  ASSIGN_OR_RETURN(const auto number, (Parser{1, count}(text.substr(0, separator))));
  return Part{number - 1, count};
}

std::string Part::to_string() const { return fmt::format("{}/{}", index + 1, count); }

Expected<Scenario> extract_part(Scenario scenario, const Part& part) {
  if (part.count == 1) return scenario;
  scenario.minimums.clear();
  scenario.maximums.clear();
  for (TunnelGroup& group : scenario.groups) {
    if (group.tenant_count < part.count) {
      return make_error(ErrorCode::invalid_argument, "group {} has {} tenants for {} parts",
                        quote_text(group.name), group.tenant_count, part.count);
    }
    group.tunnel_count = compute_share(group.tunnel_count, part);
    group.tenant_count = compute_share(group.tenant_count, part);
    group.traffic.packets_per_second /= part.count;
    if (auto& factor = group.traffic.node_capacity_factor) *factor /= part.count;
  }
  return scenario;
}

}  // namespace ipsecgw::scenario
