#include <absl/strings/str_replace.h>

#include "management/cli/manual.h"

namespace ipsecgw::cli {
namespace {

// Returns the words that an option's value can be, or nothing if they are not a fixed set.
std::string list_choices(const Parameter& parameter) {
  if (parameter.value_name.find('|') == std::string::npos) return "";
  return absl::StrReplaceAll(parameter.value_name, {{"|", " "}});
}

// Builds a function that bash and zsh both run. It takes the words before the cursor, and sets
// `candidates` to the possible next words, or to nothing if the next word is a value.
class CandidateFunctionBuilder {
 public:
  std::string build_function(const CommandTree& tree) && {
    const std::string global_options = add_options("*", tree.global_parameters);
    std::string group_names = " --version";
    for (const CommandGroup& group : tree.groups) {
      group_names += " " + group.name;
      std::string command_names;
      for (const Command& command : group.commands) {
        const std::string path = " " + group.get_path(command);
        add_word_case(path, add_options("'" + path + "'", command.parameters));
        if (!command.name.empty()) command_names += " " + command.name;
      }
      if (!command_names.empty()) add_word_case(" " + group.name, command_names);
    }
    add_word_case("", group_names);
    return fmt::format(R"sh(_ipsecgw_find_words() {{
  case "$1" in
{}    *) return 1 ;;
  esac
}}

_ipsecgw_find_values() {{
  case "$1 $2" in
{}    *) return 1 ;;
  esac
}}

_ipsecgw_find_candidates() {{
  local command_path='' option='' word
  for word in "$@"; do
    if [[ -n $option ]]; then
      option=''
    elif _ipsecgw_find_values "$command_path" "$word"; then
      option=$word
    elif _ipsecgw_find_words "$command_path $word"; then
      command_path="$command_path $word"
    fi
  done
  [[ -n $option ]] && return
  _ipsecgw_find_words "$command_path"
  candidates="$candidates{} --help"
}}
)sh",
                       word_cases_, value_cases_, global_options);
  }

 private:
  void add_word_case(const std::string& path, const std::string& words) {
    word_cases_ += fmt::format("    '{}') candidates='{}' ;;\n", path, words);
  }

  // Returns the words that parameters contribute.
  std::string add_options(const std::string& path_pattern,
                          const std::vector<Parameter>& parameters) {
    std::string words;
    for (const Parameter& parameter : parameters) {
      const bool is_option = parameter.name.starts_with("--");
      words += " " + (is_option ? parameter.name : list_choices(parameter));
      if (!is_option || parameter.arity == Arity::flag) continue;
      for (const std::string& name : {parameter.name, parameter.short_name}) {
        if (name.empty()) continue;
        value_cases_ += fmt::format("    {}' {}') candidates='{}' ;;\n", path_pattern, name,
                                    list_choices(parameter));
      }
    }
    return words;
  }

  std::string word_cases_;
  std::string value_cases_;
};

}  // namespace

std::string format_bash_completion(const CommandTree& tree) {
  return CandidateFunctionBuilder().build_function(tree) + R"sh(
_ipsecgw() {
  local candidates
  _ipsecgw_find_candidates "${COMP_WORDS[@]:1:COMP_CWORD-1}"
  mapfile -t COMPREPLY < <(compgen -W "$candidates" -- "${COMP_WORDS[COMP_CWORD]}")
}

complete -o default -F _ipsecgw ipsecgw
)sh";
}

std::string format_zsh_completion(const CommandTree& tree) {
  return "#compdef ipsecgw\n\n" + CandidateFunctionBuilder().build_function(tree) + R"sh(
_ipsecgw() {
  local candidates
  _ipsecgw_find_candidates "${(@)words[2,CURRENT-1]}"
  compadd -- ${=candidates} || _files
}

if [[ $funcstack[1] == _ipsecgw ]]; then
  _ipsecgw
else
  compdef _ipsecgw ipsecgw
fi
)sh";
}

}  // namespace ipsecgw::cli
