#pragma once

#include "management/deployment/inventory.h"

namespace ipsecgw {

// Writes these under output_directory, and returns the controllers' API endpoints:
//
//   credentials/               All of them. A later call keeps them, so machines can be added.
//   client/                    The token and the CA certificate of the API.
//   machines/NAME/config/      ROLE.yaml for each role of the machine.
//   machines/NAME/credentials/ Only those that its roles need.
//   machines/NAME/systemd/     Drop-ins for the units of its front ends and its node.
//   machines/NAME/bird.conf    If its group has EdgeAddressing::bgp.
//
// Writes nothing if a role would refuse its file, or if check_manual_edits() fails.
[[nodiscard]] Expected<std::vector<std::string>> write_deployment_files(
    const Inventory& inventory, const std::filesystem::path& output_directory,
    bool overwrites_manual_edits);

}  // namespace ipsecgw
