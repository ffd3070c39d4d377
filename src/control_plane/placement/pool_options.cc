#include "control_plane/placement/pool_options.h"

#include "control_plane/placement/pool_settings.h"

namespace ipsecgw {
namespace {

void check_combination(FieldReader& reader, const PoolOptions& options) {
  if (options.overcommit_ratio > 1 && options.placement != PlacementBasis::load) {
    reader.reject_field("overcommit", "requires placement by load, which fills the added nodes");
  }
  if (options.max_frontend_count > 0 && options.max_frontend_count < options.min_frontend_count) {
    reader.reject_field("max_frontends",
                        fmt::format("{} is below min_frontends, which is {}",
                                    options.max_frontend_count, options.min_frontend_count));
  }
  if (options.max_node_count == 0) {
    if (options.max_frontend_count > 0) reader.reject_field("max_frontends", "requires max_nodes");
    if (options.overcommit_ratio > 1) reader.reject_field("overcommit", "requires max_nodes");
  } else if (options.max_node_count < options.min_node_count) {
    reader.reject_field("max_nodes", fmt::format("{} is below min_nodes, which is {}",
                                                 options.max_node_count, options.min_node_count));
  }
}

}  // namespace

PoolOptions read_pool_options(FieldReader& reader, PoolOptions options) {
  const auto read_field = [&](const auto& setting, auto& field) {
    field = setting.read_optional(reader).value_or(field);
  };
  read_field(settings::placement, options.placement);
  read_field(settings::target_utilization, options.target_utilization);
  read_field(settings::evaluation_interval, options.evaluation_interval);
  read_field(settings::max_nodes, options.max_node_count);
  if (options.max_node_count > 0) {
    options.min_node_count = std::min(options.min_node_count, options.max_node_count);
  }
  read_field(settings::min_nodes, options.min_node_count);
  read_field(settings::scale_in_delay, options.scale_in_delay);
  read_field(settings::start_timeout, options.start_timeout);
  read_field(settings::forecast_horizon, options.forecast_horizon);
  read_field(settings::max_frontends, options.max_frontend_count);
  if (options.max_frontend_count > 0) {
    options.min_frontend_count = std::min(options.min_frontend_count, options.max_frontend_count);
  }
  read_field(settings::min_frontends, options.min_frontend_count);
  read_field(settings::first_frontend_number, options.first_frontend_number);
  read_field(settings::overcommit, options.overcommit_ratio);
  read_field(settings::tunnel_index_bits, options.tunnel_index_bits);
  read_field(settings::failure_domain_size, options.failure_domain_size);
  check_combination(reader, options);
  return options;
}

}  // namespace ipsecgw
