/*
 * A standby takes over from its own copy, which the controllers may have revoked too late.
 * successor.pml shows that no takeover reuses a number. This model checks that none costs a rekey,
 * and that the worker which the controllers chose ends up as the only holder.
 *
 * The owner is dead. STALE has a revoked copy. CHOSEN is the present standby or the target of a
 * move, at the same epoch or a later one. Either copy may lack the owner's newest SA. Controllers
 * act at any time, or only after all else has stopped. Each MUTANT_* flag removes one rule.
 */
#define NONE 0
#define STALE 1
#define CHOSEN 2

mtype = { IDLE, COLLECTING, ACTIVE, RELEASED, DISCARDED };

/* Indexes start at 1. */
mtype phase[3] = IDLE;
bit has_copy[3], has_newest_sa[3], is_confirmed[3], has_claimed[3];
byte successor;  /* As the owner's witnesses name it. */
bit has_same_epoch, has_release, is_activation_stored;

#define REKEY assert(false)

#ifdef MUTANT_OUTDATED_COPY_FORWARDS
#define CAN_INHERIT(w) true
#else
#define CAN_INHERIT(w) (has_newest_sa[w] || is_confirmed[w])
#endif
#ifdef MUTANT_TAKEOVER_STARTS_LINEAGE
#define CAN_START_LINEAGE(w) true
#else
#define CAN_START_LINEAGE(w) is_confirmed[w]
#endif
#ifdef MUTANT_WINNER_NOT_ASKED
#define ASKS_WINNER(w) false
#else
#define ASKS_WINNER(w) is_confirmed[w]
#endif
#ifdef MUTANT_NO_RELEASE_AT_SAME_EPOCH
#define CAN_RELEASE (!has_same_epoch)
#else
#define CAN_RELEASE true
#endif
#ifdef MUTANT_NO_DISCARD_AT_SAME_EPOCH
#define ACCEPTS_DISCARD (!has_same_epoch)
#else
#define ACCEPTS_DISCARD true
#endif
#ifdef MUTANT_DISCARD_BEFORE_ACTIVATION
#define SENDS_DISCARD (is_activation_stored || !has_same_epoch)
#else
#define SENDS_DISCARD is_activation_stored
#endif

#define HAS_LOST(w) (phase[w] == COLLECTING && has_claimed[w] && successor != w)
#define STEPS(w) \
  :: d_step { has_copy[w] && phase[w] == IDLE -> phase[w] = COLLECTING } \
  :: d_step { phase[w] == COLLECTING && !has_claimed[w] -> \
       has_claimed[w] = 1; successor = (successor == NONE -> w : successor) } \
  :: d_step { phase[w] == COLLECTING && has_claimed[w] && successor == w && CAN_INHERIT(w) -> \
       phase[w] = ACTIVE; assert(has_newest_sa[w]) } \
  :: d_step { HAS_LOST(w) && CAN_START_LINEAGE(w) && !ASKS_WINNER(w) -> REKEY }

init {
  if :: has_same_epoch = 0 :: has_same_epoch = 1 fi;
  if :: has_newest_sa[STALE] = 0 :: has_newest_sa[STALE] = 1 fi;
  if :: has_newest_sa[CHOSEN] = 0 :: has_newest_sa[CHOSEN] = 1 fi;
  if :: has_copy[CHOSEN] = 0 :: has_copy[CHOSEN] = 1 fi;
  has_copy[STALE] = 1;
  do
  STEPS(STALE)
  STEPS(CHOSEN)
  :: d_step { has_copy[STALE] -> has_copy[STALE] = 0 }  /* The wipe arrives. */

  /* The command starts or confirms the acquire, and brings the newest SA set. */
  :: d_step { !is_confirmed[CHOSEN] -> is_confirmed[CHOSEN] = 1; has_newest_sa[CHOSEN] = 1;
       phase[CHOSEN] = (phase[CHOSEN] == IDLE -> COLLECTING : phase[CHOSEN]) }
  :: d_step { HAS_LOST(CHOSEN) && ASKS_WINNER(CHOSEN) && CAN_RELEASE && !has_release &&
              phase[STALE] != DISCARDED -> phase[STALE] = RELEASED; has_release = 1 }
  :: d_step { phase[CHOSEN] == COLLECTING && has_release -> phase[CHOSEN] = ACTIVE }
  :: d_step { phase[CHOSEN] == ACTIVE && !is_activation_stored -> is_activation_stored = 1 }
  :: d_step { phase[STALE] != IDLE && phase[STALE] != DISCARDED && SENDS_DISCARD && ACCEPTS_DISCARD ->
       phase[STALE] = DISCARDED }

  :: phase[STALE] == ACTIVE && phase[CHOSEN] == ACTIVE -> assert(false)
  :: timeout -> break
  od;
  assert(phase[CHOSEN] == ACTIVE && (phase[STALE] == IDLE || phase[STALE] == DISCARDED))
}
