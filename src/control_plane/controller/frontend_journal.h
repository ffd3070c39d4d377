#pragma once

#include <filesystem>

#include "control_plane/store/controller_context.h"

namespace ipsecgw {

// Keeps an empty file for each expected front end, in a directory that all controllers share and
// that no rollback of the store touches. When the store may have lost writes, it restores the list
// of front ends from there and confirms it, which an operator must otherwise do.
class FrontendJournal {
 public:
  // context must outlive this object. A front end's file exists before this controller steers it.
  FrontendJournal(ControllerContext& context, std::filesystem::path directory);

 private:
  void record_frontend(const std::string& name);
  void confirm_frontends();

  ControllerContext& context_;
  std::filesystem::path directory_;
  bool is_complete_ = true;
  bool is_writing_ = false;
  std::vector<Subscription> subscriptions_;
  Timer timer_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
