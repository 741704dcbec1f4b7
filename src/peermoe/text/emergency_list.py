"""Findings that alone can make a visit urgent. The list sets no label; see journal/abstention.md."""

import re
from typing import Final

# An underscore joins the words of a phrase.
_TERMS: Final = """
    agonal apnea apneic apnoea apnoeic asphyxia asphyxiation choking cyanosis cyanotic epiglottitis gasping
    hemothorax hypoxemia hypoxia hypoxic intubated pneumothorax stridor suffocation not_breathing
    stopped_breathing cant_breathe can't_breathe cannot_breathe unable_to_breathe respiratory_distress
    respiratory_failure airway_obstruction blue_lips turning_blue
    anaphylactic anaphylaxis angioedema throat_closing throat_swelling tongue_swelling
    arrest asystole cpr defibrillated dissection embolism hypotension hypotensive infarction nstemi pulseless
    rosc shock stemi tamponade vfib vtach no_pulse heart_attack heart_block ventricular_fibrillation
    ventricular_tachycardia
    coma comatose convulsing convulsions cva encephalitis epilepticus hemiparesis hemiplegia meningitis
    obtunded paralysis seizing seizure stroke subarachnoid subdural unarousable unconscious unresponsive
    unrousable not_responding not_responsive found_down facial_droop slurred_speech altered_mental
    haematemesis haemorrhage hematemesis hemorrhage hemorrhaging vomiting_blood
    amputated amputation drowning electrocuted electrocution evisceration gsw gunshot impaled stab stabbed
    strangled strangulation compartment_syndrome cauda_equina
    dka ketoacidosis hyperkalaemia hyperkalemia hypoglycaemia hypoglycemia hypothermia heatstroke
    meningococcal necrotizing neutropenic peritonitis sepsis septic torsion
    abruption eclampsia ectopic preeclampsia cord_prolapse
    homicidal overdose overdosed suicidal suicide
"""
EMERGENCY_TERMS: Final = [term.replace("_", " ") for term in _TERMS.split()]
_PATTERN: Final = re.compile(rf"\b(?:{'|'.join(EMERGENCY_TERMS)})\b")


def search_emergency_terms(text: str) -> set[str]:
    """Return the terms that are spelled out in `text`, whether or not they are negated."""
    return set(_PATTERN.findall(text.lower()))
