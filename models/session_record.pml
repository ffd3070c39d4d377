/*
 * A tunnel's session record, committed by compare-and-swap at its owner. See
 * journal/session-record.md.
 *
 * Controllers have no state here. Any number of them, with no lease, may act on any record that an
 * owner has ever reported, and each of their requests may reach any worker, late and repeatedly.
 * The store may hold any such record, which covers write-behind and every rollback. A crash is a
 * worker that takes no more steps, and a sealed worker keeps running. The witnesses are one
 * register for each worker, which one successor takes once: the ledger's own model checks that.
 *
 * Assertions:
 *   - The records whose responses reach the device form one chain in each lineage. Only a recovery
 *     starts another lineage.
 *   - A successor's record includes every response that the device has from its lineage.
 *   - A standby that was named between commits has the record that the sealed ledger names.
 *   - No child SA starts at zero twice, whatever is recovered from the store.
 * Each MUTANT_* removes one rule, and must violate an assertion.
 */
#define RECORD_COUNT 4
#define WORKER_COUNT 3
#define NO_WORKER WORKER_COUNT
#define BIT(id) (1 << (id))

/* Records are immutable. An ID stands for a random number, and 0 for none. */
byte last_id = 1;
byte parent[RECORD_COUNT + 1];
byte ancestors[RECORD_COUNT + 1]; /* Includes the record itself. */
byte version[RECORD_COUNT + 1];
byte pending_key[RECORD_COUNT + 1]; /* The gateway has chosen its nonce, and awaits a response. */
byte new_key[RECORD_COUNT + 1];     /* The child SA that this record adds. */
byte origin[RECORD_COUNT + 1];      /* Of a key: the lineage that may start it. */

mtype = { IDLE, ACTIVE, RELEASED };
mtype phase[WORKER_COUNT] = IDLE;
byte lineage[WORKER_COUNT], last_lineage; /* A lineage has the number of its first worker. */
byte current[WORKER_COUNT];  /* What the worker reports to controllers. */
byte accepted[WORKER_COUNT]; /* Differs from current during a commit. */
byte standby[WORKER_COUNT] = NO_WORKER;

/* A standby's committed record, the bit set of its proposals, and that of all it has confirmed. */
byte copy_owner[WORKER_COUNT] = NO_WORKER;
byte committed_copy[WORKER_COUNT], proposed_copies[WORKER_COUNT], confirmed_copies[WORKER_COUNT];

/* sent_id may have reached a minority of the witnesses, and quorum_id has reached a quorum. */
byte sent_id[WORKER_COUNT], quorum_id[WORKER_COUNT];
bool is_sealed[WORKER_COUNT], is_taken[WORKER_COUNT];

/* Bit sets of IDs: the records that each lineage has reported, and the keys that were used. */
byte published[WORKER_COUNT], started_keys;
#define IS_PUBLISHED(id) ((published[0] | published[1] | published[2]) & BIT(id))

hidden byte i;

inline publish_record(chain, id) {
  for (i : 1 .. RECORD_COUNT) {
    assert(!(published[chain] & BIT(i)) || (ancestors[id] & BIT(i)) || (ancestors[i] & BIT(id)))
  }
  published[chain] = published[chain] | BIT(id)
}

#ifdef MUTANT_ANY_LINEAGE_STARTS_KEY
#define MAY_START(id) (new_key[id] != 0)
#else
#define MAY_START(id) (new_key[id] != 0 && origin[new_key[id]] == lineage[w])
#endif

inline start_key(id) {
  assert(!MAY_START(id) || !(started_keys & BIT(new_key[id])));
  started_keys = (MAY_START(id) -> started_keys | BIT(new_key[id]) : started_keys)
}

inline add_record(base) {
  last_id++;
  parent[last_id] = base;
  ancestors[last_id] = ancestors[base] | BIT(last_id);
  version[last_id] = version[base] + 1
}

inline wipe_copies() {
  standby[0] = NO_WORKER;
  copy_owner[w] = NO_WORKER; committed_copy[w] = 0; proposed_copies[w] = 0; confirmed_copies[w] = 0
}

inline activate_worker(chain, id) {
  phase[w] = ACTIVE; lineage[w] = chain; current[w] = id; accepted[w] = id; sent_id[w] = id;
  wipe_copies();
  publish_record(chain, id)
}

/* It inherits the counters of new_key[id] if there are any, which successor.pml checks. */
inline succeed_owner(owner, id) {
  for (i : 1 .. RECORD_COUNT) {
    assert(!(published[lineage[owner]] & BIT(i)) || (ancestors[id] & BIT(i)))
  }
  activate_worker(lineage[owner], id);
  started_keys = (MAY_START(id) -> started_keys | BIT(new_key[id]) : started_keys)
}

#ifdef MUTANT_RESPONSE_BEFORE_COMMIT
#define SEND_EARLY_RESPONSE publish_record(last_lineage, last_id)
#else
#define SEND_EARLY_RESPONSE skip
#endif

#define CAN_PROPOSE(base) (last_id < RECORD_COUNT && IS_PUBLISHED(base))

/* The device requests a rekey; the gateway requests one; the response, or a replay of it, arrives. */
#define PROPOSE(base) \
     d_step { CAN_PROPOSE(base) -> add_record(base); new_key[last_id] = last_id; \
              origin[last_id] = last_lineage; pending_key[last_id] = pending_key[base]; \
              SEND_EARLY_RESPONSE } \
  :: d_step { CAN_PROPOSE(base) && pending_key[base] == 0 -> add_record(base); \
              pending_key[last_id] = last_id; origin[last_id] = last_lineage } \
  :: d_step { CAN_PROPOSE(base) && pending_key[base] != 0 -> add_record(base); \
              new_key[last_id] = pending_key[base] }

#ifdef MUTANT_NO_COMPARISON
#define MATCHES(id) (version[id] > version[current[w]])
#elif defined(MUTANT_COMPARISON_BY_VERSION)
#define MATCHES(id) (version[id] == version[current[w]] + 1)
#else
#define MATCHES(id) (parent[id] == current[w])
#endif

#ifdef MUTANT_TWO_COMMITS_AT_ONCE
#define IS_READY true
#else
#define IS_READY (accepted[w] == current[w])
#endif

#ifdef MUTANT_KEY_USED_BEFORE_COMMIT
#define START_KEY_EARLY start_key(accepted[w])
#define START_KEY skip
#else
#define START_KEY_EARLY skip
#define START_KEY start_key(accepted[w])
#endif

/* A controller sends a proposal to the owner only after the standby has confirmed it. */
#ifdef MUTANT_COMMIT_BEFORE_COPY
#define IS_COPIED(id) true
#else
#define IS_COPIED(id) (standby[w] == NO_WORKER || (confirmed_copies[standby[w]] & BIT(id)))
#endif

#define ACCEPT(id) d_step { id <= last_id && phase[w] == ACTIVE && IS_READY && MATCHES(id) && \
  IS_COPIED(id) -> accepted[w] = id; START_KEY_EARLY }

#ifdef MUTANT_STANDBY_KEEPS_ONE_PROPOSAL
#define KEPT_PROPOSALS 0
#else
#define KEPT_PROPOSALS proposed_copies[w]
#endif

/* A controller copies only records of the lineage that it has read from this owner. */
#define IS_OF_OWNER(id) (copy_owner[w] != NO_WORKER && (published[lineage[copy_owner[w]]] & BIT(id)))

inline copy_committed_record(id) {
  committed_copy[w] = (version[id] > version[committed_copy[w]] -> id : committed_copy[w]);
  for (i : 1 .. RECORD_COUNT) {
    proposed_copies[w] = (version[i] <= version[committed_copy[w]] -> proposed_copies[w] & ~BIT(i)
                                                                    : proposed_copies[w])
  }
}

#define COPY(id) \
     d_step { IS_OF_OWNER(id) -> copy_committed_record(id); skip } \
  :: d_step { id <= last_id && IS_OF_OWNER(parent[id]) -> \
              proposed_copies[w] = KEPT_PROPOSALS | BIT(id); copy_committed_record(parent[id]); \
              confirmed_copies[w] = confirmed_copies[w] | proposed_copies[w] }

#define HAS_COPY(id) (committed_copy[w] == id || (proposed_copies[w] & BIT(id)))

#ifdef MUTANT_COMMIT_AFTER_SEAL
#define CAN_REACH_QUORUM true
#else
#define CAN_REACH_QUORUM (!is_sealed[w])
#endif

/*
 * One that is named during a commit gets that record afterwards, and is in the same state then.
 * Copies affect only the next takeover, so only the first owner names a standby.
 */
#define NAME_STANDBY d_step { w == 0 && !is_taken[0] && accepted[0] == current[0] && \
  phase[1] == IDLE && copy_owner[1] == NO_WORKER -> \
  standby[0] = 1; copy_owner[1] = 0; committed_copy[1] = current[0] }

/* Workers are alike, so they can be numbered in the order in which they become owners. */
#define IS_NEXT_OWNER (phase[w] == IDLE && phase[w - 1] != IDLE)

/* IDs are unique, so a controller's or the store's copy of the named record serves as well. */
#ifdef MUTANT_SUCCESSOR_USES_ANY_COPY
#define CHOOSE_RECORD(id) (committed_copy[w] != 0 -> committed_copy[w] : id)
#else
#define CHOOSE_RECORD(id) id
#endif
#define TAKE_OVER(owner, ids) d_step { IS_NEXT_OWNER && is_sealed[owner] && !is_taken[owner] && \
  ids[owner] != 0 -> is_taken[owner] = true; \
  assert(standby[owner] != w || HAS_COPY(ids[owner])); \
  taken_id = CHOOSE_RECORD(ids[owner]); succeed_owner(owner, taken_id); taken_id = 0 }

/* In a planned move, the source names the record of an unfinished commit. */
#ifdef MUTANT_MOVE_OMITS_UNFINISHED_COMMIT
#define GET_RELEASED_RECORD(owner) current[owner]
#else
#define GET_RELEASED_RECORD(owner) accepted[owner]
#endif
#define MOVE_FROM(owner) d_step { IS_NEXT_OWNER && phase[owner] == ACTIVE && !is_taken[owner] -> \
  is_taken[owner] = true; phase[owner] = RELEASED; \
  taken_id = GET_RELEASED_RECORD(owner); succeed_owner(owner, taken_id); taken_id = 0 }

#define SUCCEED(owner) TAKE_OVER(owner, quorum_id) :: TAKE_OVER(owner, sent_id) :: MOVE_FROM(owner)

/*
 * The stored record may be stale, and its owner may still run. It keeps its ID and its exchanges.
 * One recovery is enough to give a key two lineages.
 */
#define RECOVER(id) d_step { IS_NEXT_OWNER && last_lineage == 0 && IS_PUBLISHED(id) -> \
  last_lineage = w; activate_worker(w, id) }

proctype Worker(byte w) {
  byte taken_id;
end:
  do
  :: ACCEPT(2) :: ACCEPT(3) :: ACCEPT(4)
  :: COPY(2) :: COPY(3) :: COPY(4)
  /* A witness keeps the name with the highest version. */
  :: d_step { phase[w] == ACTIVE && version[accepted[w]] > version[sent_id[w]] ->
       sent_id[w] = accepted[w] }
  :: d_step { quorum_id[w] != sent_id[w] && CAN_REACH_QUORUM -> quorum_id[w] = sent_id[w] }
  /* The acknowledgements may arrive after a release. */
  :: d_step { current[w] != accepted[w] && version[quorum_id[w]] == version[accepted[w]] ->
       current[w] = accepted[w]; publish_record(lineage[w], current[w]);
       if
       :: phase[w] == ACTIVE && !is_taken[w] -> START_KEY
       :: else
       fi }
#ifdef MUTANT_READ_OF_UNFINISHED_COMMIT
  :: d_step { phase[w] == ACTIVE -> publish_record(lineage[w], accepted[w]) }
#endif
  :: NAME_STANDBY
  :: d_step { copy_owner[w] != NO_WORKER -> wipe_copies() }
  :: d_step { phase[w] == ACTIVE && !is_sealed[w] -> is_sealed[w] = true }
  :: SUCCEED(0) :: SUCCEED(1) :: SUCCEED(2)
  :: RECOVER(1) :: RECOVER(2) :: RECOVER(3) :: RECOVER(4)
  od
}

init {
  atomic {
    ancestors[1] = BIT(1); version[1] = 1; published[0] = BIT(1);
    if :: pending_key[1] = 1 :: skip fi;
    phase[0] = ACTIVE; current[0] = 1; accepted[0] = 1; sent_id[0] = 1; quorum_id[0] = 1;
    run Worker(0); run Worker(1); run Worker(2)
  }
end:
  do
  :: PROPOSE(1) :: PROPOSE(2) :: PROPOSE(3)
  od
}
