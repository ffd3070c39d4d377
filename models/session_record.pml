/*
 * A tunnel's session record, committed by compare-and-swap at its owner. This is a design that the
 * product does not implement yet; see journal/session-record.md.
 *
 * Controllers have no state here. Any number of them, with no lease, may act on any record that an
 * owner has ever returned, and each of their requests may reach any worker, late and repeatedly.
 * The store may hold any such record, which covers write-behind and every rollback. A crash is a
 * worker that takes no more steps, and a sealed worker keeps running. The witnesses are one
 * register for each worker, which one successor takes once: the ledger's own model checks that.
 *
 * Assertions:
 *   - The records whose responses reach the device form one chain. Only a recovery starts another.
 *   - A successor's record includes every response that the device has.
 *   - A standby that its owner counts on has the record that the sealed ledger names.
 *   - No child SA starts at zero twice, whatever is recovered from the store.
 * Each MUTANT_* removes one rule, and must violate an assertion.
 */
#ifndef RECORD_COUNT
#define RECORD_COUNT 4 /* At most 5. */
#endif
#define WORKER_COUNT 3
#define NO_WORKER WORKER_COUNT
#define BIT(id) (1 << (id))

/* Records are immutable. An ID stands for a random number, and 0 for none. */
byte last_id = 1;
byte parent[RECORD_COUNT + 1];
byte ancestors[RECORD_COUNT + 1]; /* Includes the record itself. */
byte chain[RECORD_COUNT + 1];     /* The ID of the first record of its chain. */
byte pending_key[RECORD_COUNT + 1]; /* The gateway has chosen its nonce, and awaits a response. */
byte new_key[RECORD_COUNT + 1];     /* The child SA that this record adds. */

mtype = { IDLE, ACTIVE, RELEASED };
mtype phase[WORKER_COUNT] = IDLE;
byte current[WORKER_COUNT]; /* What the worker returns to controllers. */
byte accepted[WORKER_COUNT]; /* Differs from current during a commit. */
byte standby[WORKER_COUNT] = NO_WORKER;
byte newer_copy[WORKER_COUNT], older_copy[WORKER_COUNT], copy_owner[WORKER_COUNT] = NO_WORKER;

/* sent_id may have reached a minority of the witnesses, and quorum_id has reached a quorum. */
byte sent_id[WORKER_COUNT], quorum_id[WORKER_COUNT];
bool is_sealed[WORKER_COUNT], is_taken[WORKER_COUNT];

/* Bit sets of IDs: records that controllers know and the device has, and keys that were used. */
byte published, started_keys;

hidden byte i;

inline publish_record(id) {
  for (i : 1 .. RECORD_COUNT) {
    assert(!(published & BIT(i)) || chain[i] != chain[id] ||
           (ancestors[id] & BIT(i)) || (ancestors[i] & BIT(id)))
  }
  published = published | BIT(id)
}

inline start_key(id) {
  assert(new_key[id] == 0 || !(started_keys & BIT(new_key[id])));
  started_keys = (new_key[id] == 0 -> started_keys : started_keys | BIT(new_key[id]))
}

inline add_record(base) {
  last_id++;
  parent[last_id] = base;
  ancestors[last_id] = ancestors[base] | BIT(last_id);
  chain[last_id] = (base == 0 -> last_id : chain[base])
}

inline activate_worker(id) {
  phase[w] = ACTIVE; current[w] = id; accepted[w] = id; sent_id[w] = id;
  newer_copy[w] = 0; older_copy[w] = 0; copy_owner[w] = NO_WORKER;
  publish_record(id)
}

/* The counters of new_key[id] are in the same ledger entry as id, so they do not start again. */
inline succeed_owner(id) {
  for (i : 1 .. RECORD_COUNT) {
    assert(!(published & BIT(i)) || chain[i] != chain[id] || (ancestors[id] & BIT(i)))
  }
  started_keys = (new_key[id] == 0 -> started_keys : started_keys | BIT(new_key[id]));
  activate_worker(id)
}

#ifdef MUTANT_RESPONSE_BEFORE_COMMIT
#define SEND_EARLY_RESPONSE publish_record(last_id)
#else
#define SEND_EARLY_RESPONSE skip
#endif

#define CAN_PROPOSE(base) (base <= RECORD_COUNT && last_id < RECORD_COUNT && (published & BIT(base)))

/* The device requests a rekey; the gateway requests one; the response, or a replay of it, arrives. */
#define PROPOSE(base) \
     d_step { CAN_PROPOSE(base) -> add_record(base); new_key[last_id] = last_id; \
              pending_key[last_id] = pending_key[base]; SEND_EARLY_RESPONSE } \
  :: d_step { CAN_PROPOSE(base) && pending_key[base] == 0 -> add_record(base); \
              pending_key[last_id] = last_id } \
  :: d_step { CAN_PROPOSE(base) && pending_key[base] != 0 -> add_record(base); \
              new_key[last_id] = pending_key[base] }

#ifdef MUTANT_NO_COMPARISON
#define MATCHES(id) (parent[id] != 0 && !(ancestors[current[w]] & BIT(id)))
#elif defined(MUTANT_COMPARISON_BY_NUMBER)
#define GET_NUMBER(id) ((ancestors[id] >> 1 & 1) + (ancestors[id] >> 2 & 1) + \
                        (ancestors[id] >> 3 & 1) + (ancestors[id] >> 4 & 1) + (ancestors[id] >> 5 & 1))
#define MATCHES(id) (parent[id] != 0 && GET_NUMBER(parent[id]) == GET_NUMBER(current[w]))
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

#define ACCEPT(id) d_step { id <= last_id && phase[w] == ACTIVE && IS_READY && MATCHES(id) -> \
  accepted[w] = id; START_KEY_EARLY }

#define HAS_COPY(holder, id) (newer_copy[holder] == id || older_copy[holder] == id)

#ifdef MUTANT_LEDGER_BEFORE_COPY
#define IS_COPIED true
#else
#define IS_COPIED (standby[w] == NO_WORKER || HAS_COPY(standby[w], accepted[w]))
#endif

#ifdef MUTANT_STANDBY_KEEPS_ONE_COPY
#define KEEP_OLDER_COPY skip
#else
#define KEEP_OLDER_COPY older_copy[standby[w]] = newer_copy[standby[w]]
#endif

#ifdef MUTANT_COMMIT_AFTER_SEAL
#define CAN_REACH_QUORUM true
#else
#define CAN_REACH_QUORUM (!is_sealed[w])
#endif

/* An owner counts on a standby from its acknowledgement of the first copy. */
#ifdef MUTANT_STANDBY_NAMED_DURING_COMMIT
#define CAN_NAME_STANDBY true
#else
#define CAN_NAME_STANDBY (accepted[w] == current[w])
#endif
#define NAME_STANDBY(other) d_step { phase[w] == ACTIVE && standby[w] == NO_WORKER && \
  CAN_NAME_STANDBY && phase[other] == IDLE && (copy_owner[other] == NO_WORKER || copy_owner[other] == w) -> \
  standby[w] = other; copy_owner[other] = w; newer_copy[other] = current[w]; older_copy[other] = 0 }

/* Workers are alike, so they can be numbered in the order in which they become owners. */
#define IS_NEXT_OWNER (phase[w] == IDLE && phase[w - 1] != IDLE)

/* IDs are unique, so a controller's or the store's copy of the named record serves as well. */
#ifdef MUTANT_SUCCESSOR_USES_ANY_COPY
#define CHOOSE_RECORD(id) (newer_copy[w] != 0 -> newer_copy[w] : id)
#else
#define CHOOSE_RECORD(id) id
#endif
#define TAKE_OVER(owner, ids) d_step { IS_NEXT_OWNER && is_sealed[owner] && !is_taken[owner] && \
  ids[owner] != 0 -> is_taken[owner] = true; \
  assert(standby[owner] != w || HAS_COPY(w, ids[owner])); \
  taken_id = CHOOSE_RECORD(ids[owner]); succeed_owner(taken_id); taken_id = 0 }

/* In a planned move, the source hands over the record of an unfinished commit too. */
#ifdef MUTANT_MOVE_OMITS_UNFINISHED_COMMIT
#define GET_RELEASED_RECORD(owner) current[owner]
#else
#define GET_RELEASED_RECORD(owner) accepted[owner]
#endif
#define MOVE_FROM(owner) d_step { IS_NEXT_OWNER && phase[owner] == ACTIVE && !is_taken[owner] -> \
  is_taken[owner] = true; phase[owner] = RELEASED; \
  taken_id = GET_RELEASED_RECORD(owner); succeed_owner(taken_id); taken_id = 0 }

#define SUCCEED(owner) TAKE_OVER(owner, quorum_id) :: TAKE_OVER(owner, sent_id) :: MOVE_FROM(owner)

/* The stored record may be stale, and its owner may still run. */
#ifdef MUTANT_RECOVERY_KEEPS_ID
#define RECOVER_RECORD(id) activate_worker(id)
#elif defined(MUTANT_RECOVERY_KEEPS_PENDING_EXCHANGE)
#define RECOVER_RECORD(id) add_record(0); pending_key[last_id] = pending_key[id]; activate_worker(last_id)
#else
#define RECOVER_RECORD(id) add_record(0); activate_worker(last_id)
#endif
#define RECOVER(id) d_step { IS_NEXT_OWNER && CAN_PROPOSE(id) -> RECOVER_RECORD(id) }

proctype Worker(byte w) {
  byte taken_id;
end:
  do
  :: ACCEPT(2) :: ACCEPT(3) :: ACCEPT(4) :: ACCEPT(5)
  :: d_step { phase[w] == ACTIVE && standby[w] != NO_WORKER && phase[standby[w]] == IDLE &&
              newer_copy[standby[w]] != accepted[w] ->
       KEEP_OLDER_COPY; newer_copy[standby[w]] = accepted[w] }
  :: d_step { phase[w] == ACTIVE && sent_id[w] != accepted[w] && IS_COPIED -> sent_id[w] = accepted[w] }
  :: d_step { quorum_id[w] != sent_id[w] && CAN_REACH_QUORUM -> quorum_id[w] = sent_id[w] }
  /* The acknowledgements may arrive after a release. */
  :: d_step { current[w] != accepted[w] && quorum_id[w] == accepted[w] ->
       current[w] = accepted[w]; publish_record(current[w]);
       if
       :: phase[w] == ACTIVE && !is_taken[w] -> START_KEY
       :: else
       fi }
#ifdef MUTANT_READ_OF_UNFINISHED_COMMIT
  :: d_step { phase[w] == ACTIVE -> publish_record(accepted[w]) }
#endif
  :: NAME_STANDBY(0) :: NAME_STANDBY(1) :: NAME_STANDBY(2)
  :: d_step { standby[w] != NO_WORKER -> standby[w] = NO_WORKER }
  :: d_step { phase[w] == ACTIVE && !is_sealed[w] -> is_sealed[w] = true }
  :: SUCCEED(0) :: SUCCEED(1) :: SUCCEED(2)
  :: RECOVER(1) :: RECOVER(2) :: RECOVER(3) :: RECOVER(4)
  od
}

init {
  atomic {
    ancestors[1] = BIT(1); chain[1] = 1; published = BIT(1);
    if :: pending_key[1] = 1 :: skip fi;
    phase[0] = ACTIVE; current[0] = 1; accepted[0] = 1; sent_id[0] = 1; quorum_id[0] = 1;
    run Worker(0); run Worker(1); run Worker(2)
  }
end:
  do
  :: PROPOSE(1) :: PROPOSE(2) :: PROPOSE(3) :: PROPOSE(4)
  od
}
