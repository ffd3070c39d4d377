#include "control_plane/placement/pool_options.h"

#include "shared/common/field_reader.h"
#include "shared/common/units.h"

namespace ipsecgw {
namespace {

const EnumParser<PlacementBasis> parse_placement{{"load", "commitments"}};

void check_ranges(FieldReader& reader, const PoolOptions& options) {
  if (options.target_utilization < 0.1 || options.target_utilization > 0.95) {
    reader.reject_field("target_utilization",
                        fmt::format("expected 0.1 to 0.95, got {}", options.target_utilization));
  }
  for (const auto& [name, duration] :
       {std::pair{"evaluation_interval", options.evaluation_interval},
        {"start_timeout", options.start_timeout}}) {
    if (duration >= 100ms) continue;
    reader.reject_field(name, "expected at least 100 ms, got " + format_duration(duration));
  }
  if (options.overcommit_ratio < 1 || options.overcommit_ratio > 100) {
    reader.reject_field("overcommit",
                        fmt::format("expected 1 to 100, got {}", options.overcommit_ratio));
  }
  if (options.overcommit_ratio > 1 && options.placement != PlacementBasis::load) {
    reader.reject_field("overcommit", "requires placement by load, which fills the added nodes");
  }
  if (options.max_node_count == 0) {
    if (options.overcommit_ratio > 1) reader.reject_field("overcommit", "requires max_nodes");
  } else if (options.max_node_count < options.min_node_count) {
    reader.reject_field("max_nodes", fmt::format("{} is below min_nodes, which is {}",
                                                 options.max_node_count, options.min_node_count));
  }
}

}  // namespace

PoolOptions read_pool_options(FieldReader& reader, PoolOptions options) {
  const auto read_field = [&](std::string_view name, auto parser, auto& field) {
    field = reader.read_optional(name, parser).value_or(field);
  };
  read_field("placement", parse_placement, options.placement);
  read_field("target_utilization", parse_ratio, options.target_utilization);
  read_field("evaluation_interval", parse_duration, options.evaluation_interval);
  read_field("max_nodes", IntegerParser<std::uint32_t>{0, 1000}, options.max_node_count);
  if (options.max_node_count > 0) {
    options.min_node_count = std::min(options.min_node_count, options.max_node_count);
  }
  read_field("min_nodes", IntegerParser<std::uint32_t>{1, 1000}, options.min_node_count);
  read_field("scale_in_delay", parse_duration, options.scale_in_delay);
  read_field("start_timeout", parse_duration, options.start_timeout);
  read_field("overcommit", parse_number, options.overcommit_ratio);
  read_field("tunnel_index_bits", IntegerParser<std::uint32_t>{1, 20}, options.tunnel_index_bits);
  check_ranges(reader, options);
  return options;
}

std::map<std::string, std::string> format_pool_options(const PoolOptions& options) {
  const auto format_exactly = [](Duration duration) {
    return fmt::format("{}ns", duration.count());
  };
  std::map<std::string, std::string> fields{
      {"placement",
       std::string(parse_placement.names.at(static_cast<std::size_t>(options.placement)))},
      {"target_utilization", fmt::format("{}", options.target_utilization)},
      {"evaluation_interval", format_exactly(options.evaluation_interval)},
      {"max_nodes", std::to_string(options.max_node_count)},
      {"min_nodes", std::to_string(options.min_node_count)},
      {"scale_in_delay", format_exactly(options.scale_in_delay)},
      {"start_timeout", format_exactly(options.start_timeout)},
      {"overcommit", fmt::format("{}", options.overcommit_ratio)}};
  // Release 0.1.0 refuses this field.
  if (options.tunnel_index_bits != PoolOptions().tunnel_index_bits) {
    fields["tunnel_index_bits"] = std::to_string(options.tunnel_index_bits);
  }
  return fields;
}

}  // namespace ipsecgw
