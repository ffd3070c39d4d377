#include "management/cli/manual.h"

#include <absl/strings/str_replace.h>

#include "shared/common/version.h"

namespace ipsecgw::cli {
namespace {

// The leading \& keeps a line that starts with '.' or '\'' from being a request.
std::string escape_roff(const std::string& text) {
  return "\\&" +
         absl::StrReplaceAll(text, {{"\\", "\\e"}, {"-", "\\-"}, {"'", "\\(aq"}, {"\n", "\n\\&"}});
}

std::string format_parameters(const std::vector<Parameter>& parameters) {
  std::string text;
  for (const Parameter& parameter : parameters) {
    text += fmt::format(".TP\n\\fB{}\\fR \\fI{}\\fR\n{}.{}\n", escape_roff(parameter.get_names()),
                        escape_roff(parameter.value_name), escape_roff(parameter.description),
                        parameter.is_required() ? " Required." : "");
  }
  return text;
}

}  // namespace

std::string format_example(const CommandGroup& group, const Command& command) {
  return "ipsecgw " + group.get_path(command) + (command.example.empty() ? "" : " ") +
         command.example;
}

std::string format_manual_page(const CommandTree& tree) {
  std::string text = fmt::format(R"(.TH IPSECGW 1 "" "ipsecgw {}" "User Commands"
.SH NAME
ipsecgw \- {}
.SH SYNOPSIS
\fBipsecgw\fR [\fIOPTION\fR]... \fICOMMAND\fR [\fIARGUMENT\fR]...
.SH DESCRIPTION
Runs the roles of a gateway cluster, and configures a cluster through its REST API.
Results go to standard output, and progress and errors to standard error.
.SH OPTIONS
{}.SH COMMANDS
)",
                                 get_program_version(), tree.description,
                                 format_parameters(tree.global_parameters));
  for (const CommandGroup& group : tree.groups) {
    for (const Command& command : group.commands) {
      text += fmt::format(".SS {}\n{}\n{}.PP\nExample:\n.RS\n.nf\n{}\n.fi\n.RE\n",
                          escape_roff(group.get_path(command)), escape_roff(command.description),
                          format_parameters(command.parameters),
                          escape_roff(format_example(group, command)));
    }
  }
  return text + R"(.SH ENVIRONMENT
.TP
.B IPSECGW_TOKEN
The API token for \-\-endpoint.
.TP
.BR IPSECGW_STATE_DIR ", " IPSECGW_ENDPOINT ", " IPSECGW_CA_FILE
The defaults of \-\-state\-dir, \-\-endpoint and \-\-ca\-file.
.SH EXIT STATUS
0 on success, 1 if the command failed, and 2 for a usage error.
)";
}

}  // namespace ipsecgw::cli
