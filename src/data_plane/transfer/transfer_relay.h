#pragma once

#include "shared/ledger/transfer_relay.h"
