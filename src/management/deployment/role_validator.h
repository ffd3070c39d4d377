#pragma once

#include <filesystem>
#include <memory>
#include <nlohmann/json_fwd.hpp>

#include "management/cluster_layout/process_role.h"

namespace ipsecgw {

// Reads role files as `ipsecgw serve` does, with temporary credentials.
class RoleValidator {
 public:
  [[nodiscard]] static Expected<std::unique_ptr<RoleValidator>> create();
  RoleValidator(const RoleValidator&) = delete;
  RoleValidator& operator=(const RoleValidator&) = delete;
  ~RoleValidator();

  // file must refer to credentials as make_role_file() does.
  [[nodiscard]] Expected<void> validate_file(ProcessRole role,
                                             const nlohmann::ordered_json& file) const;

 private:
  explicit RoleValidator(std::filesystem::path directory) : directory_(std::move(directory)) {}

  std::filesystem::path directory_;
};

}  // namespace ipsecgw
