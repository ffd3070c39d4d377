#include "control_plane/placement/hashed_load.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numbers>

namespace ipsecgw {
namespace {

// Every exponent gives a valid bound. For loads near 1, the best is between 8 and 1,500.
constexpr double first_exponent = 8;
constexpr double exponent_ratio = std::numbers::sqrt2;

}  // namespace

void HashedLoad::add_items(double weight, double item_count) {
  const double miss_probability = 1 - 1 / bucket_count_;
  double power = first_exponent * weight;
  for (double& cumulant : cumulants_) {
    // log(miss_probability + (1 - miss_probability) * exp(power)), without overflow.
    cumulant += item_count * (power + std::log1p(miss_probability * std::expm1(-power)));
    power *= exponent_ratio;
  }
}

double HashedLoad::get_max_load() const {
  const double log_odds = std::log(bucket_count_ / max_excess_probability);
  double max_load = std::numeric_limits<double>::infinity();
  double exponent = first_exponent;
  for (const double cumulant : cumulants_) {
    max_load = std::min(max_load, (cumulant + log_odds) / exponent);
    exponent *= exponent_ratio;
  }
  return max_load;
}

}  // namespace ipsecgw
