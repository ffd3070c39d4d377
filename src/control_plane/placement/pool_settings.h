#pragma once

#include "control_plane/placement/pool_options.h"
#include "shared/common/setting.h"

namespace ipsecgw::settings {

inline constexpr SettingType<PlacementBasis> placement_type{
    "load|commitments", "a placement basis",
    [](std::string_view text) {
      return EnumParser<PlacementBasis>{{"load", "commitments"}}(text);
    },
    [](PlacementBasis basis) -> std::string {
      return basis == PlacementBasis::load ? "load" : "commitments";
    }};

inline constexpr Setting<std::uint32_t> max_nodes{
    .path = "pool.max_nodes",
    .type = setting_types::count,
    .description = "The autoscaler runs node-1 to node-COUNT. 0 means a fixed pool",
    .default_value = PoolOptions().max_node_count,
    .range = {{0, 1000}}};

inline constexpr Setting<std::uint32_t> min_nodes{
    .path = "pool.min_nodes",
    .type = setting_types::count,
    .description = "Size to which the pool may shrink, at most max_nodes",
    .default_value = PoolOptions().min_node_count,
    .range = {{1, 1000}}};

inline constexpr Setting<std::uint32_t> max_frontends{
    .path = "pool.max_frontends",
    .type = setting_types::count,
    .description = "The autoscaler also runs up to this many front ends on machines of their own",
    .default_value = PoolOptions().max_frontend_count,
    .range = {{0, 32}}};

inline constexpr Setting<std::uint32_t> min_frontends{
    .path = "pool.min_frontends",
    .type = setting_types::count,
    .description = "Number to which those may shrink, at most max_frontends",
    .default_value = PoolOptions().min_frontend_count,
    .range = {{1, 32}}};

// A local cluster sets it, so no command has an option for it.
inline constexpr Setting<std::uint32_t> first_frontend_number{
    .path = "pool.first_frontend_number",
    .type = setting_types::count,
    .description = "The number in the name of the autoscaler's first front end",
    .default_value = PoolOptions().first_frontend_number,
    .range = {{1, 1'000'000}}};

inline constexpr Setting<Duration> forecast_horizon{
    .path = "pool.forecast_horizon",
    .type = setting_types::duration,
    .description = "How far the autoscaler looks ahead. Keep it above a machine's start time",
    .default_value = PoolOptions().forecast_horizon,
    .range = {{0s, 1h}}};

// It follows from a cluster's layout, so no command has an option for it.
inline constexpr Setting<std::uint32_t> failure_domain_size{
    .path = "pool.failure_domain_size",
    .type = setting_types::count,
    .description = "Nodes in the largest failure domain, running or not",
    .default_value = PoolOptions().failure_domain_size,
    .range = {{1, 1000}}};

inline constexpr Setting<double> target_utilization{
    .path = "pool.target_utilization",
    .type = setting_types::ratio,
    .description = "Load of each worker to aim for",
    .default_value = PoolOptions().target_utilization,
    .range = {{0.1, 0.95}}};

inline constexpr Setting<Duration> scale_in_delay{
    .path = "pool.scale_in_delay",
    .type = setting_types::duration,
    .description = "Time for which spare nodes are kept",
    .default_value = PoolOptions().scale_in_delay};

inline constexpr Setting<Duration> start_timeout{
    .path = "pool.start_timeout",
    .type = setting_types::duration,
    .description = "Time within which a started node must join",
    .default_value = PoolOptions().start_timeout,
    .range = {{100ms, std::chrono::days(365)}}};

inline constexpr Setting<Duration> evaluation_interval{
    .path = "pool.evaluation_interval",
    .type = setting_types::duration,
    .description = "Time between evaluations of the pool's load",
    .default_value = PoolOptions().evaluation_interval,
    .range = {{100ms, std::chrono::days(365)}}};

inline constexpr Setting<PlacementBasis> placement{
    .path = "pool.placement",
    .type = placement_type,
    .description = "load, or commitments: no rebalancing",
    .default_value = PoolOptions().placement};

inline constexpr Setting<double> overcommit{
    .path = "pool.overcommit",
    .type = setting_types::number,
    .description =
        "Commitments per unit of running capacity. Above 1, committed rates are not guaranteed",
    .default_value = PoolOptions().overcommit_ratio,
    .range = {{1, 100}}};

inline constexpr Setting<std::uint32_t> tunnel_index_bits{
    .path = "pool.tunnel_index_bits",
    .type = setting_types::count,
    .description = "Least number of random bits in a tunnel's index",
    .default_value = PoolOptions().tunnel_index_bits,
    .range = {{1, 20}}};

}  // namespace ipsecgw::settings
