/*
 * Failover without a store write per tunnel: a placement names a standby, and the record that marks
 * its owner failed is the acquire of the next epoch by that standby. journal/standby-failover.md
 * explains each rule.
 *
 * One tunnel, two SAs, three workers. Each SA has a single sequence number, which stands for an
 * inbound or an outbound one: both take effect only after a ledger commit. Commands arrive late,
 * twice or never, a sealed worker keeps running, and a crashed one takes no more steps. One step
 * marks a worker failed and seals it. Sets of SAs and of workers are bit masks. Each MUTANT_* flag
 * removes one rule.
 */
#define WORKER_COUNT 3
#ifndef MAX_ACQUIRE
#define MAX_ACQUIRE 3
#endif
#define BIT(index) (1 << (index))

/* A rekey: version 0 of the SA set has SA 0, version 1 has both SAs, and version 2 has SA 1. */
#define LAST_VERSION 2
#define SA_SET(version) ((version) == 0 -> 1 : ((version) == 1 -> 3 : 2))

mtype = { IDLE, COLLECTING, REGISTERING, ACTIVE };

/* The store. Acquire 1 is the first placement, on worker 0. */
byte stored_acquire = 1, stored_version, stored_predecessors, stored_standby;
bool is_activation_stored;
/* The acquire that controllers have derived from the stored one and its owner's failure, or 0. */
byte implied_acquire;

/* Every command that was ever sent, by acquire. Only a mutant gives two acquires one epoch. */
byte last_acquire = 1, epoch_of[MAX_ACQUIRE + 1] = 1;
byte target_of[MAX_ACQUIRE + 1], predecessors_of[MAX_ACQUIRE + 1];
byte min_version_of[MAX_ACQUIRE + 1], max_version_of[MAX_ACQUIRE + 1];

/* Workers. waiting has the numbers that take effect when the ledger commits them. */
mtype phase[WORKER_COUNT] = IDLE;
byte fence[WORKER_COUNT], version[WORKER_COUNT], uncollected[WORKER_COUNT];
byte used[WORKER_COUNT], waiting[WORKER_COUNT];

/* Ledgers. A seal returns at least the committed numbers, and returning more is only safer. */
byte committed[WORKER_COUNT], sealed;

/* The numbers that a peer or tenant network has seen. */
byte observed;

#define OWNER target_of[stored_acquire]
#define IS_SEALED(w) (sealed & BIT(w))
#define IMPLIES_ACQUIRE (stored_standby && IS_SEALED(OWNER))
#define CURRENT_ACQUIRE (implied_acquire -> implied_acquire : stored_acquire)

/* A write that was planned while the owner was active is conditional on the owner's record. */
#ifdef MUTANT_MOVE_AFTER_OWNER_FAILED
#define MAY_FOLLOW_STORED_ACQUIRE true
#else
#define MAY_FOLLOW_STORED_ACQUIRE (!IMPLIES_ACQUIRE)
#endif

#ifdef MUTANT_REPLACE_AFTER_OWNER_FAILED
#define MAY_REPLACE_STANDBY true
#else
#define MAY_REPLACE_STANDBY (!IMPLIES_ACQUIRE)
#endif

#ifdef MUTANT_STANDBY_IS_NO_PREDECESSOR
#define IMPLIED_HOLDERS BIT(OWNER)
#else
#define IMPLIED_HOLDERS (BIT(OWNER) | stored_standby)
#endif

#ifdef MUTANT_STANDBY_BEFORE_ACTIVATION
#define MAY_NAME_STANDBY true
#else
#define MAY_NAME_STANDBY is_activation_stored
#endif

#ifdef MUTANT_ACTIVATE_BEFORE_SEAL
#define MAY_READ_LEDGER(w) true
#else
#define MAY_READ_LEDGER(w) IS_SEALED(w)
#endif

/* A standby starts from an SA set that the store held at or after the owner's failure. */
#ifdef MUTANT_STALE_SA_SET
#define MIN_STANDBY_VERSION 0
#else
#define MIN_STANDBY_VERSION stored_version
#endif

#define WAS_SENT(k, v) \
  (k <= last_acquire && target_of[k] == self && min_version_of[k] <= v && v <= max_version_of[k])

inline use_number(sa) {
  d_step {
    phase[self] == ACTIVE && (SA_SET(version[self]) & ~used[self] & BIT(sa)) ->
    used[self] = used[self] | BIT(sa);
    waiting[self] = waiting[self] | BIT(sa)
  }
}

inline commit_round() {
  d_step {
    !IS_SEALED(self) && (waiting[self] || phase[self] == REGISTERING) ->
    assert(!(observed & waiting[self]));
    observed = observed | waiting[self];
    committed[self] = committed[self] | waiting[self];
    waiting[self] = 0;
    if
    :: phase[self] == REGISTERING ->
       committed[self] = committed[self] | used[self];
       phase[self] = ACTIVE
    :: else
    fi
  }
}

/* What a worker may do with a command of acquire k that carries version v of the SA set. */
inline handle_command(k, v) {
  if
  :: d_step {
       WAS_SENT(k, v) && v >= version[self] && fence[self] < epoch_of[k] ->
       fence[self] = epoch_of[k];
       version[self] = v;
       uncollected[self] = predecessors_of[k] & ~BIT(self);
       phase[self] = (uncollected[self] -> COLLECTING : REGISTERING)
     }
  :: d_step {
       WAS_SENT(k, v) && v > version[self] && fence[self] == epoch_of[k] -> version[self] = v
     }
  fi
}

inline handle_commands(k) {
  if
  :: handle_command(k, 0)
  :: handle_command(k, 1)
  :: handle_command(k, 2)
  fi
}

inline merge_counters(predecessor, counters) {
  used[self] = used[self] | counters;
  uncollected[self] = uncollected[self] & ~BIT(predecessor);
  phase[self] = (uncollected[self] -> COLLECTING : REGISTERING)
}

inline collect_counters(p) {
  if
  :: d_step {
       (uncollected[self] & BIT(p)) && fence[p] <= fence[self] ->
       fence[p] = fence[self];
       phase[p] = IDLE;
       uncollected[p] = 0;
       merge_counters(p, used[p])
     }
  :: d_step {
       (uncollected[self] & BIT(p)) && MAY_READ_LEDGER(p) -> merge_counters(p, committed[p])
     }
  fi
}

proctype Worker(byte self) {
end:
  do
  :: use_number(0)
  :: use_number(1)
  :: commit_round()
  :: handle_commands(1)
  :: handle_commands(2)
  :: handle_commands(3)
#if MAX_ACQUIRE > 3
  :: handle_commands(4)
#endif
  :: collect_counters(0)
  :: collect_counters(1)
  :: collect_counters(2)
  /* Once one witness has deleted an entry, a seal can return any earlier value of it. */
  :: d_step {
       phase[self] == ACTIVE && !IS_SEALED(self) && version[self] == LAST_VERSION ->
       used[self] = used[self] & ~BIT(0);
       waiting[self] = waiting[self] & ~BIT(0);
       committed[self] = committed[self] & ~BIT(0)
     }
  od
}

inline add_acquire(previous, target, predecessors, min_version) {
  last_acquire++;
  epoch_of[last_acquire] = epoch_of[previous] + 1;
  target_of[last_acquire] = target;
  predecessors_of[last_acquire] = predecessors;
  min_version_of[last_acquire] = min_version;
  max_version_of[last_acquire] = stored_version
}

inline store_acquire(previous, target, holders) {
  stored_predecessors = stored_predecessors | holders;
  add_acquire(previous, target, stored_predecessors, stored_version);
  stored_acquire = last_acquire;
  implied_acquire = 0;
  stored_standby = 0;
  is_activation_stored = false
}

/* The controllers' steps that name worker w. */
inline change_store(w) {
  if
  :: d_step { !IS_SEALED(w) -> sealed = sealed | BIT(w) }
  :: d_step {
       last_acquire < MAX_ACQUIRE && MAY_FOLLOW_STORED_ACQUIRE ->
       store_acquire(stored_acquire, w, BIT(OWNER))
     }
  :: d_step {
       last_acquire < MAX_ACQUIRE && IMPLIES_ACQUIRE && stored_standby == BIT(w) &&
           !implied_acquire ->
       add_acquire(stored_acquire, w, BIT(OWNER), MIN_STANDBY_VERSION);
       implied_acquire = last_acquire
     }
  :: d_step {
       last_acquire < MAX_ACQUIRE && implied_acquire ->
       store_acquire(implied_acquire, w, IMPLIED_HOLDERS)
     }
  :: d_step {
       phase[w] == ACTIVE && target_of[CURRENT_ACQUIRE] == w &&
           fence[w] == epoch_of[CURRENT_ACQUIRE] && (implied_acquire || !is_activation_stored) ->
       stored_acquire = CURRENT_ACQUIRE;
       implied_acquire = 0;
       stored_standby = 0;
       is_activation_stored = true;
       stored_predecessors = 0
     }
  :: d_step { !stored_standby && w != OWNER && MAY_NAME_STANDBY -> stored_standby = BIT(w) }
  :: d_step {
       stored_standby == BIT(w) && MAY_REPLACE_STANDBY ->
       stored_standby = 0;
       implied_acquire = 0
     }
  fi
}

init {
  atomic {
    run Worker(0);
    run Worker(1);
    run Worker(2)
  }
end:
  do
  :: change_store(0)
  :: change_store(1)
  :: change_store(2)
  :: d_step {
       stored_version < LAST_VERSION ->
       stored_version++;
       max_version_of[CURRENT_ACQUIRE] = stored_version
     }
  od
}
