#pragma once

#include "shared/ledger/transfer_outbox.h"
