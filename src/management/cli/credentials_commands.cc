// The steps of rotating the credentials of a local cluster or a generated deployment.
#include "management/cli/connection.h"
#include "management/cluster_layout/credentials.h"
#include "management/cluster_layout/role_file.h"

namespace ipsecgw::cli {
namespace {

Command make_change_command(std::string name, std::string description, CredentialChange change,
                            std::string_view next_step) {
  const auto handler = [change, next_step](FieldReader& arguments) -> Expected<Output> {
    ASSIGN_OR_RETURN(const auto directory,
                     read_state_directory(arguments).map(get_credentials_directory));
    RETURN_IF_ERROR(change_credentials(directory, change));
    return Output{
        {{"credentials_directory", directory.string()}},
        fmt::format("Changed {}. Distribute the files, and {}.\n", directory.string(), next_step)};
  };
  return {std::move(name), std::move(description), {}, handler, "--state-dir deployment"};
}

}  // namespace

CommandGroup make_credentials_commands() {
  using Change = CredentialChange;
  return {
      "credentials",
      "Rotate the credentials in a state directory, or in the output of `cluster generate`",
      {make_change_command("renew-certificates",
                           "Extend the newest authorities, and issue new keys and certificates",
                           Change::renew_certificates, "restart every process, one at a time"),
       make_change_command(
           "add-authorities", "Create new authorities, and trust them beside the old ones",
           Change::add_authorities,
           "restart every process, one at a time. Then run `credentials renew-certificates`"),
       make_change_command("remove-old-authorities", "Trust only the newest authorities",
                           Change::remove_old_authorities, "restart every process, one at a time"),
       make_change_command("add-master-key", "Create a master key beside the present one",
                           Change::add_master_key,
                           "restart every controller, one at a time. Then run `store rotate-key`"),
       make_change_command("remove-old-master-keys",
                           "After `store rotate-key`, move the old keys to old-master-keys",
                           Change::remove_old_master_keys,
                           "restart every controller, one at a time"),
       make_change_command("renew-api-token", "Replace the token of the controllers' token_file",
                           Change::renew_api_token, "restart every controller, one at a time")}};
}

}  // namespace ipsecgw::cli
