// Command-line options for the fields of an API request.
//
// A field "peer_id" is the option --peer-id. A secret or file field "psk" is --psk-file. A list of
// objects has an option for each member: the first is a list, and the others apply to all elements.
#pragma once

#include "control_plane/api/fields/field_spec.h"
#include "management/cli/command.h"

namespace ipsecgw::cli {

// A parser for arguments that go into a request, which the server validates further.
[[nodiscard]] Expected<std::string> parse_utf8(std::string_view text);

// Returns leading_parameters, followed by the options of specs.
[[nodiscard]] std::vector<Parameter> make_field_parameters(
    std::vector<Parameter> leading_parameters, const FieldSpecs& specs);

// Returns an object with the fields whose options were given.
[[nodiscard]] Json read_field_arguments(FieldReader& arguments, const FieldSpecs& specs);
// The same as the query of a URL: empty, or starting with '?'.
[[nodiscard]] std::string read_query_arguments(FieldReader& arguments, const FieldSpecs& specs);

// Returns the value of a secret or file field. Only /dev/null yields an empty value.
[[nodiscard]] Expected<std::string> read_field_file(const FieldSpec& spec,
                                                    const std::filesystem::path& path);

}  // namespace ipsecgw::cli
