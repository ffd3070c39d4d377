// The verdict on each of the gateway's promises.
#pragma once

#include <string>
#include <vector>

#include "checker/findings.h"

namespace ipsecgw::checker {

enum class Verdict { held, violated, not_exercised };

// Whether verdicts include the limits that a slow host can exceed by delay alone.
enum class TimeLimits { enforced, ignored };

struct PromiseResult {
  std::string id;  // "P1" to "P6".
  std::string statement;
  Verdict verdict = Verdict::not_exercised;
  std::string evidence;  // The measured figures.
};

// findings covers finalized histories. The time limits are P3's outage and P4's throughput.
[[nodiscard]] std::vector<PromiseResult> evaluate_promises(
    const Findings& findings, TimeLimits time_limits = TimeLimits::enforced);

}  // namespace ipsecgw::checker
