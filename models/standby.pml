/*
 * Failover without a store write per tunnel: a standby holds the tunnel's keys, and activates as
 * soon as the owner's ledger is sealed. The gateway does not implement this protocol yet.
 * journal/standby-failover.md explains each rule.
 *
 * One tunnel, two SAs, three workers. Each SA has a single sequence number, which stands for an
 * inbound or an outbound one: both take effect only after a ledger commit. Commands arrive late,
 * twice or never, a sealed worker keeps running, and a crashed one takes no more steps.
 * Sets of SAs and of workers are bit masks. Each MUTANT_* flag removes one rule.
 */
#define WORKER_COUNT 3
#ifndef MAX_ACQUIRE
#define MAX_ACQUIRE 2
#endif
#define BIT(index) (1 << (index))

/* Acquire k has epoch 2k. Its standby has epoch 2k + 1, which every later acquire exceeds. */
#define TARGET_EPOCH(k) (2 * (k))
#define STANDBY_EPOCH(k) (2 * (k) + 1)

/* A rekey: version 0 of the SA set has SA 0, version 1 has both SAs, and version 2 has SA 1. */
#define LAST_VERSION 2
#define SA_SET(version) ((version) == 0 -> 1 : ((version) == 1 -> 3 : 2))

mtype = { IDLE, COLLECTING, REGISTERING, ACTIVE };

/* The store. Acquire 1 is the first placement, on worker 0. */
byte last_acquire = 1, stored_version, stored_predecessors, stored_standby;
bool is_activation_stored;

/* Every command that was ever sent, by acquire. */
byte target_of[MAX_ACQUIRE + 1], predecessors_of[MAX_ACQUIRE + 1], standbys_of[MAX_ACQUIRE + 1];
byte min_version_of[MAX_ACQUIRE + 1], max_version_of[MAX_ACQUIRE + 1];
byte min_standby_versions[MAX_ACQUIRE * WORKER_COUNT];
#define MIN_STANDBY_VERSION(k, w) min_standby_versions[((k) - 1) * WORKER_COUNT + w]

/* Workers. waiting has the numbers that take effect when the ledger commits them. */
mtype phase[WORKER_COUNT] = IDLE;
byte fence[WORKER_COUNT], version[WORKER_COUNT], uncollected[WORKER_COUNT];
byte used[WORKER_COUNT], waiting[WORKER_COUNT];

/* Ledgers. A seal returns at least the committed numbers, and returning more is only safer. */
byte committed[WORKER_COUNT], sealed;

/* The numbers that a peer or tenant network has seen. */
byte observed;

#define OWNER target_of[last_acquire]
#define IS_SEALED(w) (sealed & BIT(w))

#ifdef MUTANT_STANDBY_IS_NO_PREDECESSOR
#define POSSIBLE_OWNERS BIT(OWNER)
#elif defined(MUTANT_MOVE_IGNORES_STANDBY)
#define POSSIBLE_OWNERS (BIT(OWNER) | (IS_SEALED(OWNER) -> stored_standby : 0))
#else
#define POSSIBLE_OWNERS (BIT(OWNER) | stored_standby)
#endif

#ifdef MUTANT_STANDBY_BEFORE_ACTIVATION
#define MAY_NAME_STANDBY true
#else
#define MAY_NAME_STANDBY is_activation_stored
#endif

/* A standby that was sealed before its owner has never committed anything for the tunnel. */
#define IS_REVOKED(w) (fence[w] == STANDBY_EPOCH(last_acquire) && phase[w] == IDLE)
#ifdef MUTANT_REPLACE_WITHOUT_REVOCATION
#define MAY_FORGET_STANDBY(w) (!IS_SEALED(OWNER))
#elif defined(MUTANT_REPLACE_AFTER_OWNER_FAILED)
#define MAY_FORGET_STANDBY(w) (IS_REVOKED(w) || IS_SEALED(w))
#else
#define MAY_FORGET_STANDBY(w) (!IS_SEALED(OWNER) && (IS_REVOKED(w) || IS_SEALED(w)))
#endif

#ifdef MUTANT_ACTIVATE_BEFORE_SEAL
#define MAY_TAKE_OVER(k) true
#else
#define MAY_TAKE_OVER(k) IS_SEALED(target_of[k])
#endif

/* A standby merges the counters of SAs whose keys it has not yet received, too. */
#ifdef MUTANT_MERGE_KNOWN_SAS_ONLY
#define MERGED_SAS(v) SA_SET(v)
#else
#define MERGED_SAS(v) 3
#endif

#define CANNOT_USE_OLD_SA(w) (!(stored_standby & BIT(w)) || version[w] == LAST_VERSION)
#ifdef MUTANT_DELETE_BEFORE_STANDBY_KNOWS
#define MAY_DELETE_OLD_ENTRY true
#else
#define MAY_DELETE_OLD_ENTRY (CANNOT_USE_OLD_SA(0) && CANNOT_USE_OLD_SA(1) && CANNOT_USE_OLD_SA(2))
#endif

#define WAS_VERSION_SENT(k, v) (min_version_of[k] <= v && v <= max_version_of[k])
#define IS_TARGET(k) (k <= last_acquire && target_of[k] == self)
#define IS_STANDBY(k, v) ((standbys_of[k] & BIT(self)) && MIN_STANDBY_VERSION(k, self) <= v)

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
       IS_TARGET(k) && WAS_VERSION_SENT(k, v) && v >= version[self] &&
           fence[self] < TARGET_EPOCH(k) ->
       fence[self] = TARGET_EPOCH(k);
       version[self] = v;
       uncollected[self] = predecessors_of[k] & ~BIT(self);
       phase[self] = (uncollected[self] -> COLLECTING : REGISTERING)
     }
  :: d_step {
       IS_STANDBY(k, v) && WAS_VERSION_SENT(k, v) && v >= version[self] &&
           fence[self] < STANDBY_EPOCH(k) && MAY_TAKE_OVER(k) ->
       fence[self] = STANDBY_EPOCH(k);
       version[self] = v;
       uncollected[self] = 0;
       used[self] = used[self] | (committed[target_of[k]] & MERGED_SAS(v));
       phase[self] = REGISTERING
     }
  :: d_step {
       WAS_VERSION_SENT(k, v) && v > version[self] &&
           (IS_TARGET(k) && fence[self] == TARGET_EPOCH(k) ||
            IS_STANDBY(k, v) && fence[self] <= STANDBY_EPOCH(k)) ->
       version[self] = v
     }
  fi
}

inline handle_commands(k) {
  if
  :: handle_command(k, 0)
  :: handle_command(k, 1)
  :: handle_command(k, 2)
  /* A revocation. A standby that has activated does not confirm it. */
  :: d_step {
       (standbys_of[k] & BIT(self)) && fence[self] < STANDBY_EPOCH(k) ->
       fence[self] = STANDBY_EPOCH(k);
       uncollected[self] = 0;
       phase[self] = IDLE
     }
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
  :: d_step { (uncollected[self] & BIT(p)) && IS_SEALED(p) -> merge_counters(p, committed[p]) }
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
#if MAX_ACQUIRE > 2
  :: handle_commands(3)
#endif
  :: collect_counters(0)
  :: collect_counters(1)
  :: collect_counters(2)
  /* Once one witness has deleted an entry, a seal can return any earlier value of it. */
  :: d_step {
       phase[self] == ACTIVE && fence[self] == TARGET_EPOCH(last_acquire) && !IS_SEALED(self) &&
           version[self] == LAST_VERSION && MAY_DELETE_OLD_ENTRY ->
       used[self] = used[self] & ~BIT(0);
       waiting[self] = waiting[self] & ~BIT(0);
       committed[self] = committed[self] & ~BIT(0)
     }
  od
}

/* The controllers' transactions that name worker w. */
inline change_store(w) {
  if
  :: d_step { !IS_SEALED(w) -> sealed = sealed | BIT(w) }
  :: d_step {
       last_acquire < MAX_ACQUIRE ->
       stored_predecessors = stored_predecessors | POSSIBLE_OWNERS;
       stored_standby = 0;
       is_activation_stored = false;
       last_acquire++;
       target_of[last_acquire] = w;
       predecessors_of[last_acquire] = stored_predecessors;
       min_version_of[last_acquire] = stored_version;
       max_version_of[last_acquire] = stored_version
     }
  :: d_step {
       phase[w] == ACTIVE && fence[w] == TARGET_EPOCH(last_acquire) ->
       is_activation_stored = true;
       stored_predecessors = 0
     }
  :: d_step {
       !stored_standby && w != OWNER && !(standbys_of[last_acquire] & BIT(w)) &&
           MAY_NAME_STANDBY ->
       stored_standby = BIT(w);
       MIN_STANDBY_VERSION(last_acquire, w) = stored_version;
       standbys_of[last_acquire] = standbys_of[last_acquire] | BIT(w)
     }
  :: d_step { stored_standby == BIT(w) && MAY_FORGET_STANDBY(w) -> stored_standby = 0 }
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
       max_version_of[last_acquire] = stored_version
     }
  od
}
