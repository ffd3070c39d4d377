// The measurements of one part of a run as a file, and their combination.
#pragma once

#include "checker/promises.h"
#include "load/run_record.h"
#include "scenario/part.h"

namespace ipsecgw::load {

struct PartRecord {
  scenario::Part part;
  std::string scenario_description;  // Of the whole scenario, from describe_scenario().
  RunRecord run;
};

// The encoding follows the layout of the structures, so only the same version can decode it.
// Decoded times count from the start of the traffic, which is the only instant that parts share.
[[nodiscard]] std::string encode_part_record(const PartRecord& record);
[[nodiscard]] Expected<PartRecord> decode_part_record(std::string_view text);

// Takes decoded records in any order. Fails unless they are all parts of one run of a scenario with
// scenario_description, each once.
[[nodiscard]] Expected<RunRecord> merge_part_records(
    std::vector<PartRecord> records, std::string_view scenario_description,
    checker::TimeLimits time_limits = checker::TimeLimits::enforced);

}  // namespace ipsecgw::load
