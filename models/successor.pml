/*
 * Counters go only to a named successor. docs/architecture.md describes the protocol, and
 * journal/named-successor.md explains each rule.
 *
 * The store is absent from this model, because nothing is assumed of it: any tenure, at any
 * time, reads any other tenure, expects any lineage and gets any SA set. That includes every
 * rollback. A tenure is one worker's acquire at one epoch, and its fence lets it start once.
 *
 * One SA has a single sequence number, which stands for an inbound or an outbound one: both take
 * effect only after a commit. A sealed tenure keeps running, and a crashed one takes no more steps.
 * A ledger is one register here. witness_quorum.pml checks that abstraction.
 * Each MUTANT_* flag removes one rule.
 */
#define TENURE_COUNT 3
#define NONE 0
#define ORIGIN 1 /* The lineage that was named when the SA's nonces were chosen. */

/* Values of an SA's entry. */
#define ABSENT 0
#define UNUSED 1
#define USED 2
#define MAX(first, second) ((first) > (second) -> (first) : (second))

mtype = { COLLECTING, REGISTERING, ACTIVE, RELEASED };

typedef Record {
  byte successor;
  byte lineage;     /* Set once the record is complete. */
  bit has_deleted;  /* The deletion watermark has reached the SA's serial number. */
  byte sa
}

/* Indexes start at 1. */
Record memory[TENURE_COUNT + 1], ledger[TENURE_COUNT + 1];
mtype phase[TENURE_COUNT + 1] = COLLECTING;
byte own_lineage[TENURE_COUNT + 1];
bit is_sealed[TENURE_COUNT + 1], is_removed[TENURE_COUNT + 1];
bit has_number_taken_effect;

hidden byte cursor, step_count, merged_sa, merged_deletion, is_valid;

#ifdef MUTANT_RELEASE_BEFORE_NAMING
#define CAN_RELEASE(t) (memory[t].successor != NONE)
#else
#define CAN_RELEASE(t) (memory[t].successor != NONE && ledger[t].successor == memory[t].successor)
#endif
#ifdef MUTANT_REPORT_WHILE_ACTIVE
#define IS_LIVE_READABLE(t) CAN_RELEASE(t)
#else
#define IS_LIVE_READABLE(t) (phase[t] == RELEASED && CAN_RELEASE(t))
#endif
/* A record is read from its released worker or from its sealed ledger, as the bits of mask say. */
#define IS_LIVE(t, mask) ((mask) >> (t) & 1)
#define IS_READABLE(t, mask) (IS_LIVE(t, mask) -> IS_LIVE_READABLE(t) : is_sealed[t])
#define READ(t, mask, field) (IS_LIVE(t, mask) -> memory[t].field : ledger[t].field)

#ifdef MUTANT_SKIP_LATER_RECORDS
#define MERGES(t, base) (t == base)
#else
#define MERGES(t, base) true
#endif
#ifdef MUTANT_BASE_IS_NOT_LATEST
#define IS_LATER_HOLDER(t, base, mask) false
#else
#define IS_LATER_HOLDER(t, base, mask) (t != base && READ(t, mask, lineage) == READ(base, mask, lineage))
#endif

/* Readable records no longer change, so reading them in one step loses no behavior. */
inline collect_counters(base, mask, is_unlisted) {
  cursor = base; step_count = 0; merged_sa = ABSENT; merged_deletion = 0;
  is_valid = READ(base, mask, lineage) != NONE;
  do
  :: !is_valid || cursor == me -> break
  :: else ->
     if
     :: cursor == NONE || step_count == TENURE_COUNT || !IS_READABLE(cursor, mask) ||
        IS_LATER_HOLDER(cursor, base, mask) -> is_valid = false
     :: else ->
        merged_sa = (MERGES(cursor, base) -> MAX(merged_sa, READ(cursor, mask, sa)) : merged_sa);
        merged_deletion = merged_deletion | READ(cursor, mask, has_deleted);
#ifdef MUTANT_IGNORE_SUCCESSOR
        cursor = me;
#else
        cursor = READ(cursor, mask, successor);
#endif
        step_count++
     fi
  od;
  if
  :: is_valid ->
     phase[me] = REGISTERING; own_lineage[me] = READ(base, mask, lineage);
     memory[me].sa = merged_sa;
#ifndef MUTANT_WATERMARK_NOT_INHERITED
     memory[me].has_deleted = merged_deletion;
#endif
     /* The store may name a set without the SA. */
     if
     :: is_unlisted && merged_sa != ABSENT ->
        memory[me].sa = ABSENT;
#ifndef MUTANT_FORGET_UNLISTED_SA
        memory[me].has_deleted = 1
#endif
     :: else
     fi
  :: else
  fi
}

#define CAN_COLLECT(base) (phase[me] == COLLECTING && base != me)
#define COLLECT(base, mask) d_step { CAN_COLLECT(base) -> collect_counters(base, mask, false) } \
  :: d_step { CAN_COLLECT(base) -> collect_counters(base, mask, true) }
#define COLLECT_FROM(base) COLLECT(base, 0) :: COLLECT(base, 2) :: COLLECT(base, 4) :: COLLECT(base, 6) \
  :: COLLECT(base, 8) :: COLLECT(base, 10) :: COLLECT(base, 12) :: COLLECT(base, 14)

#ifdef MUTANT_RENAME_SUCCESSOR
#define CAN_NAME true
#else
#define CAN_NAME (memory[me].successor == NONE)
#endif
#define NAME(t) d_step { t != me && CAN_NAME -> memory[me].successor = t }
#ifdef MUTANT_SECOND_CLAIM_WINS
#define CAN_CLAIM true
#else
#define CAN_CLAIM (ledger[me].successor == NONE)
#endif
#define CLAIM(t) d_step { t != me && phase[t] == COLLECTING -> \
  is_sealed[me] = 1; ledger[me].successor = (CAN_CLAIM -> t : ledger[me].successor) }

#ifdef MUTANT_ANY_LINEAGE_STARTS
#define IS_ORIGIN true
#else
#define IS_ORIGIN (own_lineage[me] == ORIGIN)
#endif
#ifdef MUTANT_START_AFTER_DELETION
#define IS_NEW true
#else
#define IS_NEW (!memory[me].has_deleted)
#endif
#ifdef MUTANT_COMPLETE_BEFORE_REGISTRATION
#define IS_REGISTERED true
#else
#define IS_REGISTERED (ledger[me].sa == memory[me].sa)
#endif
#ifdef MUTANT_DELETE_BEFORE_WATERMARK
#define CAN_DELETE_ENTRY true
#else
#define CAN_DELETE_ENTRY (ledger[me].has_deleted && ledger[me].lineage == memory[me].lineage)
#endif

proctype Tenure(byte me) {
end:
  do
  :: COLLECT_FROM(1) :: COLLECT_FROM(2) :: COLLECT_FROM(3)
  :: d_step { phase[me] == COLLECTING -> phase[me] = REGISTERING; own_lineage[me] = me }
  :: d_step { phase[me] == REGISTERING && IS_REGISTERED -> phase[me] = ACTIVE; memory[me].lineage = own_lineage[me] }

  /* An SA set adds or removes the SA. is_removed then means that only its ledger entry remains. */
  :: d_step { (phase[me] == REGISTERING || phase[me] == ACTIVE) && memory[me].sa == ABSENT && IS_ORIGIN && IS_NEW ->
       memory[me].sa = UNUSED }
  :: d_step { phase[me] == ACTIVE && memory[me].sa != ABSENT -> is_removed[me] = 1; memory[me].has_deleted = 1 }
  :: d_step { phase[me] == ACTIVE && is_removed[me] && !is_sealed[me] && CAN_DELETE_ENTRY ->
       memory[me].sa = ABSENT; ledger[me].sa = ABSENT; is_removed[me] = 0 }

  /* The number is reserved and committed before it takes effect. A live release is exact. */
  :: d_step { phase[me] == ACTIVE && memory[me].sa == UNUSED && !is_removed[me] && !is_sealed[me] ->
       memory[me].sa = USED; ledger[me].sa = USED;
       assert(!has_number_taken_effect); has_number_taken_effect = 1 }

  /* The tenure's entry and the SA's are in different datagrams, so either can arrive alone. */
  :: d_step { !is_sealed[me] -> ledger[me].sa = MAX(ledger[me].sa, memory[me].sa) }
  :: d_step { !is_sealed[me] -> ledger[me].successor = memory[me].successor;
       ledger[me].lineage = memory[me].lineage; ledger[me].has_deleted = memory[me].has_deleted }

  :: NAME(1) :: NAME(2) :: NAME(3)
  :: d_step { memory[me].successor != NONE -> phase[me] = RELEASED }
  :: CLAIM(1) :: CLAIM(2) :: CLAIM(3)
  od
}

init { atomic { run Tenure(1); run Tenure(2); run Tenure(3) } }
